# A late goodbye ended its process's successor

**Found** by a model tester of the core. A feeder was paused while its neighbour restarted cleanly. The neighbour was later cut off, and the feeder woke.
A change of origin was then `done` while the neighbour served the former origin's page.

**Cause.** The feeder passed on the old process's last ask and its goodbye. An intake dates an ask by its arrival, so that process looked fresh, and
[took the place of the others](a-brief-process-left-a-ghost.md) in the register.

**Fix.** The register notes that a process has had a successor, and such a one ends no other.

**Cost.** If two processes are heard in the wrong order, one of them can be waited for after the other's goodbye, until the edge's next start or `larkspur forget`.

**What is left.** Processes have no order that the intakes know. So one that the register has never held, or has dropped after four later restarts, still passes for the newest.

**A repeated goodbye.** An edge says goodbye several times, and each raised its process's rank. The intakes' registers then differed, and were sent again for nothing. Only the first counts now.

**Tests.** `nor_does_one_that_comes_with_its_last_asks_and_so_looks_fresh` and `a_repeated_goodbye_changes_nothing`, in `census/register.rs`.
