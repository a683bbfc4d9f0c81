# A refused purge can be undone at a child

**Found** by reading the manual against its promises. It is open.

**How it shows.** A cut-off intake pushes a purge to a child, refuses it, and then loses its disk. Its next epoch writes the frame off, so the
shield never takes it. The child's demand now names only the later position, and the shield meets that with a copy from before the purge. With the
disk kept, the frame reaches everyone after the heal.

**What was weighed.** None of these was built.

| Way | Why not |
|---|---|
| Keep the frame in the demand | No shield could ever meet it |
| Remember the frame's keys at the child | The shield's copy can outlive any bound on that memory, and a crash loses it |
| Take no copy that the shield fetched before the write-off | The child cannot tell a lost frame from one that the shield has. So every refusal in a split would have the shields fetch everything again |
| Let edges hand a written-off frame to each other | No intake can prove it, so a stolen edge could replay false frames for good |

A second look found two ways that would work. Neither was built, so no attempt has failed.

| Way | What it takes |
|---|---|
| The child keeps the keys of written-off frames in a Bloom filter, with the time. It asks the origin if a label has such a key and an older body | A full filter only costs fetches, which answers the bound. But an edge keeps no purges of a frame in doubt once its history drops it. The filter must also be in the shared gate and the checkpoint, and both modules must consult it |
| The child hands the frame to an intake, which can check its tag, and purges its keys anew | A new kind of message. The child must pass over its shields until then, and the new purge drops bodies from after the refused one |

The publisher has had a 503 or no reply, and sending the purge again ends it.

**Test.** `known_issue_a_refused_purge_that_only_a_child_has_stays_in_its_demand` in `crates/protocol`.
