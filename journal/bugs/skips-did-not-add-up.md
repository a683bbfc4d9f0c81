# Skips of epochs did not add up

**Found** by a model that reviewed the changed tests. One of them waited 30 s where its predecessor had waited 100 ms, and the wait hid this.

**Cause.** An intake that goes on with a bare majority skips more epochs than its disk can have forgotten. The rule was sound for one forgotten skip, but not for several.
Every skip was at least 24, so three starts in 11 s used 75 epochs, and a snapshot from before them skipped 24. And the rate fell after an hour, so two outages of 40 minutes used 9,760, against 7,360.
A position could then be used twice, with true clocks, and an edge that held the first frame would miss the second.

**Fix.** A skip is two epochs for each second of its age but the first, so skips and their claims sum to less than one skip over the whole time. Each is saved with its time, so their ages do not overlap, and each start moves that time on by half a second, for its claim.
A clock that shows a time before the last vote now counts as an hour, and not as none.

**What remains.** The rate still has to fall somewhere, since there are 16 million epochs. It now does after a day, so the rule holds while the forgotten outages sum to less than that.
An outage of a day costs a hundredth of the epochs, where it cost a 1,600th.
And a wall clock that goes back with the disk still hides the forgotten epochs. [Branches](../branches.md) have since made that safe.

**Tests.** `a_server_from_forgotten_epochs_gets_the_later_purges` waits 100 ms again. `one_skip_passes_all_that_were_made_within_its_age` has the sums.
