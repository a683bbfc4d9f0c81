# A late goodbye ended its process's successor

**Found** by a model tester of the core. A feeder was paused while its neighbour restarted cleanly. The neighbour was later cut off, and the feeder woke.
A change of origin was then `done` while the neighbour served the former origin's page.

**Cause.** The feeder passed on the old process's last ask and its goodbye. An intake dates an ask by its arrival, so that process looked fresh, and
[took the place of the others](a-brief-process-left-a-ghost.md) in the register.

**Fix.** The register notes that a process has had a successor, and such a one ends no other.

**Cost.** If two processes are heard in the wrong order, one of them can be waited for after the other's goodbye, until the edge's next start or `larkspur forget`.

**What is left.** Processes have no order that the intakes know. So one that the register has never held, or has dropped after four later restarts, still passes for the newest.
On real processes, six restarts beside a paused feeder gave the false `done`, and one did not.

The reverse also showed. An edge was killed, restarted and stopped cleanly while a feeder was paused. The killed process's last ask then revived it, and a change of origin waited until `larkspur forget`.

No rule in the register mends either, if it has only the order of arrival:

| It hears | If the asks are on time | If they are late |
|---|---|---|
| A, then an unknown B and its goodbye | B followed a killed A, and nobody runs | B came first, and A runs |
| A, then B and its goodbye, then A once | B came first and was late, and A runs | A was killed, and nobody runs |

To wait in the first row would bring back [the ghost](a-brief-process-left-a-ghost.md), and not to wait in the second would give a false `done`.
A fix needs more in the ask, such as a count of starts that the edge keeps on disk. That changes the wire and the register's format, and was not built.

**A repeated goodbye.** An edge says goodbye several times, and each raised its process's rank. The intakes' registers then differed, and were sent again for nothing. Only the first counts now.

**Tests.** `nor_does_one_that_comes_with_its_last_asks_and_so_looks_fresh` and `a_repeated_goodbye_changes_nothing`, in `census/register.rs`.
What is left has `the_late_goodbye_of_a_process_that_the_register_lacks_…` (a former expected failure) and `a_late_ask_revives_a_killed_process` (a former expected failure).

**Since then.** Those expected failures went with the design that they tested: see [origin leases](../origin-leases.md).
