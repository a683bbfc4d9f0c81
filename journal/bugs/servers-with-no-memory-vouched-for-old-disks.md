# Servers with no memory vouched for old disks

**Found by** a model reader of the known issues, who saw that this part of one could be mended.

**Seen.** Every intake rebooted on an old copy of its disk, and the servers restarted with no data folders. A revoked token worked again.

**Cause.** The intakes wait for half of their servers, any of which would show a later table. They counted servers that had nothing to show.

**Fix.** A process that began with no memory says so, in a bit of its health. It counts only if it is the very process that the intake's disk lists.
The intake leaves that list alone while it waits, or its next process would find the blank ones listed. A server of 0.6.0 sets no such bit, and counts as before.

The first fix still counted the unheard, and a model tester of it had the token work again. A blank server's goodbye, or a new server at its address, took it off the list, which passed for
heard. Now the heard are counted, and only a revocation or a retirement lowers the number that is needed.

**Cost.** After a power cut of intakes and servers alike, a fleet in which most have no data folder takes no purge until `larkspur intakes give-up`. The status names that command.

**Left.** A server that remembers only an earlier table still counts, also one that began blank, learnt the old table and restarted. Intakes then hear just what they would after a power cut.

**Tests.** `servers_that_have_no_memory_of_a_table_do_not_count_as_heard`, `after_a_total_power_cut_servers_that_remember_need_no_operator_and_others_do`, and `lab/model/tests/reboots/memory.rs`.
