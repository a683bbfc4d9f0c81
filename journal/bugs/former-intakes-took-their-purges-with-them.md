# Former intakes took their purges with them

**Found by** a model tester who tried earlier bugs again.

**Seen.** Snapshots of two moved intakes booted in a split, and acknowledged a purge. At the heal they learned of their removal and stopped. The present network's servers never got the purge.

**Cause.** No present intake hears a removed one's reports, so nothing made it fetch those frames.

**Why the test did not show it.** [The earlier fix](former-voters-founded-an-era.md) rested on eras: such a heal founded a new one, which emptied every cache. Commit f8741dec removed eras, and put nothing in their place for this case.
It also replaced the three tests, one of them an expected failure, with one that asserts that the purge arrives. But that one heals in the instant of the acknowledgement, while the frame is still being pushed. It passed by the push, which promises nothing.

**Fix.** A removed intake offers its frames to a present one, newest first in each stream, until it comes to one that is in that intake's log. The present intake puts the purges and requests of the others into its own stream, and answers once a majority has saved them.
The removed intake stops only then. It changes nothing on its disk, so a restart begins again.

| Option | Verdict |
|---|---|
| Sweep on hearing a removed intake | Soft, and it leaves out second purges |
| Take their branch | Their indexes may have new holders, and snapshots of all voters begin no branch |
| Hand over what lies beyond the present intakes' positions | A snapshot can use the same positions again |
| **Compare the frames themselves** | Chosen |

**Cost.** One new kind of message. Each former holder hands over the same purges, so they can come several times. A removed intake that reaches only intakes of 0.5.0, or has a replaced key, runs on and says why.

**What is left.** Former intakes that are switched off before they hear of their removal hand over nothing until they are started again.

**Test.** `purges_that_former_voters_have_acknowledged_reach_the_present_network_at_the_heal`, whose heal comes 11 s after the purge.
