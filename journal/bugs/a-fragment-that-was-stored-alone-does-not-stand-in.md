# In nginx, a fragment that was stored alone does not stand in for a soft-purged page's reader

**Found by** the first form of the test for quick DNS failures.

**Seen.** A fragment is read by its own URL, and then in a page. Both are soft-purged, and the origin gives 503. The page stands in, but with the error in place of the fragment. Release 0.5.0 does the same.

**Cause.** A fragment answers to its page's URL too. A copy that does not carry one of its reader's keys took any purge of that key for a hard one. So did any copy that a config shares among URLs, in all three caches.

**Fix.** For a publisher that serves stale, such a copy is in doubt if those purges are all soft. Its grace counts from the first of them at the latest, and no 304 renews it.

**Cost.** If the gate's index lacks the key, the grace counts from the copy's fetch.

**Tests.** `test_a_fragment_that_was_stored_alone_…` and `a_shared_copy_stands_in_after_a_soft_purge_…`.
