# A reboot among slow peers had every copy fetched again

**Found by** the simulator's random faults, in six seeds that failed `no-over-purge`.

**Cause.** A rebooted intake waited 3 s for the missing intakes, even for one whose reports kept coming and whose answer was on its way.

**Fix.** It waits up to 10 s for a voter that it hears. There must be a limit, since that voter may hear nothing.
A first try also waited for one that echoes promptly but saves nothing. An existing test showed that a hung disk then held up recovery, so a sync of over 3 s still costs a sweep.

**Cost.** Beside such a deaf intake, a bare majority goes on 7 s later.

**The seeds.** Four of the six still failed before this change, and 8201393 and 8304104 now pass.
In 8201242 and 8301512 a delay of 9 and 14 s has just begun, so the peer is wholly silent. Nothing tells that from a dead one, and the guarantees allow the sweep.
The lab's checker took that peer for present. It now allows a sweep beside a delay of over 3 s each way, and both seeds pass.

**Tests.** `an_intake_that_is_heard_but_slow_to_answer_is_waited_for_though_not_for_ever`, and `an_intake_that_reboots_among_slow_peers_has_no_copy_revalidated`, which was an expected failure.
