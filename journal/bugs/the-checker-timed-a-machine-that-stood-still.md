# The checker timed a machine that stood still

**Found by** the whole suite, with a fifth of the processors' time stolen, in `nothing_is_lost_when_disks_are_wiped_…`.

**Seen** again when every process was stopped for up to 2.5 s at a time. Pages that were fetched 1.4 to 2 s after a heal were revalidated once, for purges from during the split, and `no-over-purge` failed.

**Cause.** The promise lets a server check a copy that it fetched while the purge was kept away, or waited in a receive queue. The checker took that to end 1 s after the intake's next acknowledgement, whether or not the machine had run in that second.

**Fix.** A sleeping thread on each core notes when it wakes 20 ms late or more. The checker leaves those spans out of its waits, for the machines of the intakes and of the server's city. They excuse only a page that had a purge, and never past the time at which the server is known to have applied it. The report counts them in `excused`. The simulator has no such spans, so it is judged as before.

Two rules were declined. Waiting until the purge is applied would no longer test that a grant dates a purge which catch-up brings later. Asking the server when it heard would believe the system under test.

**Cost.** 50 wake-ups a second on each core. A stall of any core counts for all of that machine's nodes, also if those nodes overbooked it themselves. One process that is stopped alone is not seen. Neither is a sweep excused that follows when a stall restarts the intakes over 3 s apart, which probably failed one run whose timers were 4.7 s late.

**Test.** `lab/scenario/src/check/stall_tests.rs`.
