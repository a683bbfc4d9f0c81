# A check that some seeds skipped

The suite failed on a commit on which it had just passed. The outside checker's lane with shields, at seed 360524, reported `unsure-never-serves` as untested, and a check that examines nothing fails the run. The same seed did so again.

**The cause was in the test.** The lane's one long split cuts off Europe or Asia, by the seed. The shields are in Europe, and the lab does not cut HTTP between a child and its shield.
So when Asia was cut off, its children got every page from a confirmed shield, which is right, and is judged by the other checks. No read was left for this one, unless a shield happened to be read while unconfirmed in another phase.

| Option | Verdict |
|---|---|
| Let an untested check pass | No. It would hide the next gap |
| Fix the seed, or always cut off Europe | No. Cut-off children of confirmed shields would never be tried |
| Count a shield as out of reach across a split | My first guess. It is false in this lab, and would raise false alarms |
| **With shields, cut off each side in turn** | Chosen. Each run has the split that it had, and the other one too, for 17 s more |

With the same seed the check now examines 870 reads, and none breaks it.
Every node must be ready, and every purged page is read, between the two splits, since the second might mend what the first left wrong.

## The other checks

Most rested on stories that start at random, and that a busy harness skips. With all of those skipped, the lane `agents` left seven checks untested, and failed `any-majority-serves` since nobody offered a purge.

Telling each story once before any fault would have hidden the next gap, so **each phase begins with every story once**. Phases that need a purge at a certain intake or moment send it themselves.
With all random stories skipped, the lane now passes, and each check examines something.

`stale-is-marked` had passed on 1,452 reads of which none got an old page, because most caps ended before the bound. One publisher now has a cap of 15 s.
Reads that waited at a paused edge past the end of their story were never judged, and now are.
