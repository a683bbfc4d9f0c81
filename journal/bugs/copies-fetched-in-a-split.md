# A copy from after its purge is checked at the heal, and a child drops it

**Found by** a model review of the promises. Neither gives a wrong page. The drop was [mended later](../a-config-runs-once.md#the-three-known-issues), by the last option below.

## The check: no fix is possible

A cut-off edge fetches a page, and at the heal learns of a purge. In one run the purge came 1 s before the fetch. In another it came 1 s after, and the edge's clock gained 2 s before it and lost them after.
No message crossed the split, so the edge has the same memory and hears the same stamps and readings in both. The second run forbids serving the copy unchecked, so the first cannot have that either.

Only the origin saw both events. One conditional request asks it, and the body stays. An origin with no `ETag` that can be trusted has no other way to answer than with the page.

**Test.** `a_copy_that_was_fetched_in_a_split_after_its_purge_keeps_its_body_and_is_checked_once`. That is what `no-over-purge` allows.

## The drop at a child

A child's fetch may come after the purge and still bring an older body, from a shield that was cut off too. So the child dates such a purge by its last fetch through a shield. The third of these was tried in the gate, and the rest were only weighed.

| Option | Why not |
|---|---|
| Only check those copies | With true clocks, a wrong 304 would then save a body that a hard purge must remove |
| Date the child's body by the age in the shield's label | A child dates a prompt purge by its arrival, which can be after the shield's refetch. It would take that good copy for a purged one, each time that it asks |
| Apply a late purge as a hard one at its own date and a soft one at the floor. Drop a copy that the soft one reaches if the label dates its body before the hard one | It checked the body from after the purge, and dropped the one from before. But the gate cannot tell that soft date from a publisher's. A label's age errs on the old side, so a page that was once purged hard was dropped by a later soft purge, with no split. That is commoner than the bug |
| The same, with a word in the gate that says when the last late purge came | It could work. It changes the shared gate and its checkpoint, and under a module of 0.3.0 a wrong 304 would save a purged body. All that it saves is a body that the shield usually has |

**Test.** `a_child_keeps_a_body_that_the_origin_sent_in_a_split_after_its_purge`, in `crates/agent`.
