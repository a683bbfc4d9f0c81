# An intake that restarted forgot an unguarded cache whose agent was silent

**Found by** a model tester of Varnish and nginx.

**Seen.** After the restart, receipts said `done` while the cache served the old page.

**Cause.** The hold lived in one process's memory, and only the agent could renew it.

**Fix.** A hold is a recorded fact: this process of this edge said so, as of this ask. Intakes repeat open holds to each other and store them in `history/holds`.
They record each end in the same terms, so an intake that was down meanwhile cannot bring a hold back. A counter for each edge would have been smaller, but an intake with an empty disk
would then lose a new hold to an old end. The table of publishers would have needed a majority and a new version each time a cache starts.
An intake that was cut off or stalled had the same gap, so its `done` rises only once it has been in touch for 0.4 s.

**Cost.** A new kind of message, which 0.3.0 ignores, and a new file. That wait of 0.4 s. Restarting the intakes no longer ends a hold: a server that is gone for good must be revoked.
A hold is lost only if every intake that heard of it dies in the tenth of a second before it is stored, and the agent too.

**Test.** `an_intake_that_restarts_learns_of_a_silent_unguarded_cache` and the three after it. On real processes, `test_a_dead_cache_holds_up_no_receipt_and_one_without_the_module_every_one`.
