# A returning intake revived a retired server's hold

**Found by** a model tester of aged networks.

**Seen.** One intake was away while an unguarded server was retired and the others got new disks. When it returned, no receipt was done any more.

**Cause.** Only the intakes that saw a hold end kept that, and they told it only in answer to a repeat of the hold. The same was true of retirements.

**Fix.** Both are [endings](../what-has-ended.md), which every intake copies from each peer that comes into touch.

**Cost.** A datagram for every 32 of them, from each peer at a start.

**Test.** `an_intake_that_returns_among_new_disks_brings_back_neither_a_retired_server_nor_its_hold`.
