# A lost gate dropped bodies that no purge matched

**Found by** a model tester's record under faults: 54 of 195 bodies that were "fetched since the last checkpoint" came again after a reboot.

**The wrong guess** was that a rebuilt gate drops every copy that is newer than its checkpoint. That was so in 0.4.0, whose stamps named slots. Stamps now carry their keys, and such a copy counts as fetched when the checkpoint began.
A test of just that passed at once. All 54 were on one nginx, after the harness had put back a checkpoint from before its previous reboot. The other 141 were kept.

**First cause.** A rebuilt gate draws a new epoch, and a later gate knew that epoch only from a checkpoint. So it needs no backup: a boot that saves none, because the disk is full or the power fails again, lost every body that it had fetched.

| Option | Verdict |
|---|---|
| Save the new epoch before any cache sees it | Not built. A full or hung disk is the very case, and would then stop the agent from starting |
| Check each copy of an unknown epoch with the origin | Not built. The gate cannot say which hard purges it has missed, so a 304 would stand in for them |
| Go on in the checkpoint's epoch | Not built. Two boots would use the same times, and a copy of one would pass for later than a purge in the other |
| **Half of the epoch is a hash of the checkpoint that it grew from** | Chosen. It needs no write, and changes no format |

A copy of such an epoch counts as fetched when that checkpoint began, like any other that is newer than it. Every later purge is applied again and is dated later, so a hard one drops it, and any other copy is a hit with no check.
The price is that a dead epoch passes for a live one by a chance of 2⁻³² for each remembered boot, where it was 2⁻⁶⁴.

**Second cause.** The new test still failed after that. The ledger dates a purge by the latest one in its period, and a rebuilt gate went on filling the checkpoint's last period. So an old purge of a key that the index lacked moved past the copies since the checkpoint.
Every host begins with such a purge, and on a quiet network a period lasts for hours. A rebuilt gate now begins a new period, which costs up to 1/128 of a volume.

**What is still fetched again.**
- A copy whose key was purged after the checkpoint, even if it was fetched after that purge. No clock spans a reboot. If purges came while the checkpoint was written, that also goes for the ledger's last period, for newer copies' keys that the index lacked.
- Everything, if the gate is lost before any checkpoint has a bookmark, which is 5 s into a server's first start or after a last resort. Nothing then says which purges it has missed.
- Copies of later boots, if the checkpoint is put back from a backup and they did not grow from that very one.

**Tests.** `boots_that_left_no_checkpoint_…` in `crates/shm/tests/shared`, and `test_boots_that_can_save_no_checkpoint_…` in `tests/caches/test_kept.py`, whose purged page keeps its `ETag`. Both failed first.
