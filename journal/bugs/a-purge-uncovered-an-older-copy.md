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

**With no purge too.** They also came back when the copy that hid them expired and was replaced. They now go then as well, which happens once in a lifetime and so is no endless pushing.
A cache that evicts the newer copy can still uncover them, as it does alone. The test is `test_no_variant_comes_back_when_the_copy_that_hid_it_has_expired`, and the same in `crates/proxy`.

## The shield's copy

**Cause.** The child had the newer version from the origin, since it had passed its shield over. Its demand said nothing of that, so the shield's older copy met it.

**Fix.** If the purged copy was not from a shield, the demand accepts only a body that is younger than that one. Naming the purged tag would have been more exact, but the gate keeps only part of each key.

**Cost.** The shield may fetch such a page whole once more, even after a soft purge. A shield of 0.3.0 ignores the flag.

**Tests.** `test_a_purge_sends_no_child_back_to_its_shields_older_copy` and `a_purged_copy_from_the_origin_gives_way_to_no_older_one_of_the_shields`.

## Another shield's copy

**Cause.** The child had the newer version from one shield, and refilled from another. Going by age there too would end every 304 at a shield after a soft purge.

**Fix.** The child judges the label. If that lacks a key which has purged its copy, and does not show a younger body, the child asks the origin.

**Cost.** One fetch from the origin for a page that has lost the purged tag, if the shield's new copy is so old that slewed clocks could hide the order. A reply that the child may not keep names no keys, and is passed on as before.

**Tests.** `test_a_purge_of_one_shields_copy_sends_no_child_to_anothers_older_one` and `a_purged_copy_from_one_shield_gives_way_to_no_older_one_that_lacks_the_tag`.

## A child that has forgotten its copy

An eviction was [mended later](../a-config-runs-once.md#the-three-known-issues), by dates for each page, and `test_a_child_that_has_evicted_its_copy_takes_no_older_one_after_a_purge` passes. No rule covers a child that has lost those too, given these:

1. A purge leaves copies alone that it does not match (`no-over-purge`), so the shield keeps the old version, and serves it to its own readers.
2. The child could not reach the shield when it fetched the new version, so the shield need never hear of that.
3. A child's memory is bounded, and does not last a restart. It may fetch any number of pages past its shield.
4. A child takes its shield's copy of a page of which it has no record. That is what a shield is for.

Take two runs with the same purge and the same old copy at the shield. In one the child has fetched the new version, and in the other not. By 2 the shield's state is the same in both.
By 3 the child's can be too, after enough other pages or a restart. It must refuse the copy in the first run, and by 1 and 4 take it in the second.

Giving up 4 was weighed. One date for all pages would void the shield's whole cache at each child's hiccup. A table of dates by URL does the same once it is full, and is lost at a restart.
Neither would help readers of the shield, or of a child that never had the new version: the edit was never purged. A purge of the URL reaches them all.
