# A new network's first receipts take 10 s

The guarantees allow this, and it stays.

**Cause.** New intakes outwait the leases that an earlier network with the same keys may have granted.

**Tried.** An intake with an empty disk skipped the wait if no mark beside its publishers file showed an earlier network. The first receipt then took 1.0 s from the start, in place of 9.4 s.
Next the edge was cut off, its page was changed, and the intakes were started as on new machines, with the same file. A purge was `done` after 1.0 s, and the edge then gave the old page as a hit. As it is, the edge had asked the origin by the time of `done`.

Those intakes have the same inputs as a new network's, so no rule can skip the wait for one and keep it for the other.
