# A refused purge can be undone at a child

**Found** by reading the manual against its promises. It is mended here for splits. The case in which the intake loses the frame was [mended later, at the shield](../a-config-runs-once.md#the-three-known-issues).

**How it showed.** A cut-off intake pushes a purge to a child and refuses it. The frame is then written off, so the shield never takes it. The child's demand now names only the later position,
and the shield meets that with a copy from before the purge. This was thought to need the loss of the intake's disk. A script showed that any split of 5 s would do: the child had 450 refused purges, and the shield none.

**Cause.** An idle intake wrote its unsaved frames off after 3 s, in case retention should drop them. After the heal that write-off came first, and nobody asked for what it covered.
But a log no longer ages while its intake is cut off, so the reason had nearly gone.

**Fix.** An intake writes frames off only once its log has dropped one. So a refused purge reaches every edge after the heal, under its own date.
With that alone, 239 to 592 purges missed `accepts` after a split of 70 s, since the frames had left the history and came as chunks. So the history keeps an intake's own unsaved frames.

**Cost.** The first purges after a heal wait for the refused ones to be copied. Simulated, with the load at the intake that is cut off, one to three seeds each:

| Purges a second | Split | p99.9 of acknowledgements before, ms | After |
|---|---|---|---|
| 3,000, London | 10 s | 613 to 614 | 624 to 666 |
| 3,000, Tokyo | 70 s | 650 to 714 | 728 to 760 |
| 40,000, London | 10 s | 637 to 638 | 982 to 1,206 |
| 40,000, Tokyo | 70 s | 706 | 1,318 |

None of those runs failed `accepts`, but in a burst the first requests after a heal can take over a second.

**What remains.** If the intake also loses the frame, with its disk or in a power cut before the sync, its next epoch must write it off. For that case these were weighed, and none was built.

| Way | Why not |
|---|---|
| Keep the frame in the demand | No shield could ever meet it |
| Remember the frame's keys at the child | The shield's copy can outlive any bound on that memory, and a crash loses it |
| Take no copy that the shield fetched before the write-off | The child cannot tell a lost frame from one that the shield has. So every refusal in a split would have the shields fetch everything again |
| Let edges hand a written-off frame to each other | No intake can prove it, so a stolen edge could replay false frames for good |

A second look found two ways that would work. Neither was built.

| Way | What it takes |
|---|---|
| The child keeps the keys of written-off frames in a Bloom filter, with the time. It asks the origin if a label has such a key and an older body | A full filter only costs fetches, which answers the bound. But an edge keeps no purges of a frame in doubt once its history drops it. The filter must also be in the shared gate and the checkpoint, and both modules must consult it |
| The child hands the frame to an intake, which can check its tag, and purges its keys anew | A new kind of message. The child must pass over its shields until then, and the new purge drops bodies from after the refused one |

Both also leave the time in which the shield has proven the write-off and the child has not, unless the shield stops meeting such positions by its proof.

**A failed attempt.** Write-offs are now rare, so a child that saw a frame of its own written off was made to demand a position that no shield has. That passed the test below.
But the shield still met the demand from its own proof of the write-off until the child's: for the rest of the child's split, and 160 ms after the heal. And the child could then never use a shield again, which one false frame would bring about too. It was not kept.

The publisher has had a 503 or no reply, and sending the purge again ends it.

**Tests.** `refused_purges_that_one_server_has_applied_reach_every_server_after_the_heal` in `crates/protocol`, and `an_intake_acknowledges_in_time_after_a_split_that_outlasts_the_history` in `lab/sim`.
For a lost frame, `a_shield_that_will_never_get_a_childs_refused_purge_hears_of_a_later_write_off` and `after_a_write_off_each_copy_is_checked_once_before_a_child_gets_it`.

A further cost is that an intake can [refuse purges after a heal in a burst](refusals-after-a-heal-in-a-burst.md).
