# A sweep stood in for the first purge only

**Found by** a model tester of the manual's assumptions.

**Seen.** Two of three intakes saved a request with `again_after_s: 45`. One died and the other lost its disk. After `intakes give-up` the rest swept, a server refilled from a lagging replica, and nothing came at 45 s.

**Cause.** A sweep stood in for lost purges, but not for what they had asked for later. [A second sweep](../purging-again.md) had been rejected, since every power cut would pay for it.

**Fix.** Each sweep is now itself a request for sweeps after 1, 4, 15 and 60 minutes, with a tenth added like any wait. Nothing has to be written for that, so no crash can lose it. It takes evidence to waive them.
Each voter whose log is intact says so in a memo, once a majority has all that it came back with. One whose log was empty, old or damaged says nothing, and remembers that on disk.
The first three sweeps are waived once the silent voters are no majority, and the last once none is silent. Removing a silent voter waives nothing.

So a power cut costs no more than before if every voter is back within 66 minutes, and one more revalidation of each copy if not. Only a loss that the intakes can see costs all four.

A twin gave a false receipt. If the dead intake came back on a new disk, its next epoch covered the request without a sweep, and the others said `both`. Any covered position now counts as unread.
Another lost the request if both disks were replaced at once, since every voter then answered and nobody swept. An empty or old disk whose frames no log can supply now sweeps too.

**Cost.** Those sweeps, and a small frame every 2 s while they are owed. A stand-in is soft, and comes up to four times as late as was asked, or after 66 s. The receipt stays at `first`.

**What is left.** If a majority of disks is old and no intake notices, all give their word. That history is the same, message for message, as one without the request.
Frames that damage has taken from a majority of logs bring no sweep either.

**Tests.** `a_later_sweep_stands_in_for_a_repeat_…` and `a_power_cut_owes_a_last_sweep_only_until_…`, and the rules `EveryVotersWord` and `LossIsStored` in the model.
