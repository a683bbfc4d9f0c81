# In a network that was once restored, the way back from a mistaken start needed no approval

**Found by** a model tester of the operator's tools.

**Seen.** A token was revoked during a mistaken start on empty folders. After the real tables were put back, the status said `CHANGES LOST`, but the token worked.

**Cause.** The earlier restore's approval covered the losses of any other network, even a later one.

**Fix.** A network that begins on an earlier one's table [presumes a loss](most-disks-were-bad-and-tokens-worked.md) of its own, which no earlier approval covers.

**Cost.** None. The procedure already ended with an approval.

**Test.** `tables_that_outlive_their_logs_are_held_even_in_a_network_that_was_once_restored`. The tester's script waits for a version that is no longer used. Waiting for `CHANGES LOST` instead, it got 503 at every intake.
