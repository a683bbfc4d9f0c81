# A purge sent readers back to an older copy

**Found by** a model tester of clients and caches.

An edit that was not purged gave a page a new tag. The page was then corrected, and purged by that tag. After `done`, readers got the version from before the edit, which lacks the tag, in two ways.

## A hidden variant

**Cause.** A copy with no `Vary` hid older variants, but did not remove them. Once it was replaced, they were hits again, on all three caches.

**Fix.** They go with the purged copy. The built-in edge drops each older variant that some request selects as well, and Varnish each with another `Vary`.
nginx cannot list a page's variants. So each that is not under the main key carries a key of the cache's own, which it purges when the purged copy had no `Vary`, or another than the new reply.
Dropping them as soon as they are hidden was weighed. Variants that overlap only in part would then push each other out for ever.

**Cost.** One more key in the gate for each page that has several variants in nginx.

**A miss.** At first that key went by the URL as it was asked for, so variants that were fetched under another spelling stayed. It now goes by nginx's main cache key, which is what the variants share.

**Tests.** `test_a_purge_uncovers_no_variant_that_its_copy_had_hidden`, the same in `crates/proxy`, and `test_a_purge_uncovers_no_variant_that_was_fetched_under_another_spelling`.

## The shield's copy

**Cause.** The child had the newer version from the origin, since it had passed its shield over. Its demand said nothing of that, so the shield's older copy met it.

**Fix.** If the purged copy was not from a shield, the demand accepts only a body that is younger than that one. Naming the purged tag would have been more exact, but the gate keeps only part of each key.

**Cost.** The shield may fetch such a page whole once more, even after a soft purge. A shield of 0.3.0 ignores the flag.

**What remains.** Only a purged copy that the child still holds can speak. So a child can go back if it has evicted that copy, or had it from another shield. It does so at an expiry too, since no purge has named the older version.
`test_a_child_that_has_evicted_its_copy_takes_no_older_one_after_a_purge` and `test_a_purge_of_one_shields_copy_sends_no_child_to_anothers_older_one` show the first two, and are expected to fail.

**Tests.** `test_a_purge_sends_no_child_back_to_its_shields_older_copy` and `a_purged_copy_from_the_origin_gives_way_to_no_older_one_of_the_shields`.
