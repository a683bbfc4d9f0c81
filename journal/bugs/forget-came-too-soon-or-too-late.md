# `larkspur forget` came too soon, or too late

**Found by** two model testers of the operator's tools. The command exited 0 both times.

| Seen | Cause | Fix |
|---|---|---|
| An edge that was killed just before was still expected, and held a change of origin | It counts as live for 3 s, and so was counted again at once | The intake waits 4 s before it forgets |
| At a cut-off intake it took effect at the heal, also on a server that had reported since. Receipts then said `done` while that asked a former origin | Each intake forgets whoever is silent when it learns of the command | It is refused unless a majority answers, and returns only when a majority has it |

The intakes need not have recovered, since a bare majority may be [waiting for that very city](a-copied-disk-undid-a-revocation.md).

**What is left.** An intake that is cut off in the second or so before the others have copied it still brings it late. The command then fails, and says so.

**Cost.** The command takes about 5 s. An intake that reaches the others only through edges refuses it.

**Tests.** `a_server_that_was_killed_just_before_is_forgotten` and `an_intake_without_a_majority_forgets_nobody`.
