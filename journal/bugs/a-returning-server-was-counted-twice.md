# A new intake counted a returning server twice

**Found by** a model tester's [record under faults](what-the-record-still-shows.md). Four receipts of 5,203 counted 10 to 13 servers of 9. `done` was right.

**Cause.** I had suspected a crashed server beside its next process, but an intake has one row for each server. All four receipts came from an intake that had started under 4 s before.
Such an intake adds the servers that it has yet to hear: a peer's count of sound ones, plus the silent ones that a peer had listed, less those that it knows. A server that was listed as silent and then came back was in both terms.

**Fix.** The list of silent servers says how many its sender knows in all, and the sum counts only up to that. Only servers that are still silent are added. So the total is never more than one intake's own rows at one time.

| Option | Verdict |
|---|---|
| Leave out the silent ones | Never too many, but too few for a moment whenever a server is down |
| Send the total with every count of sound servers | Simplest, but it adds to the busiest message between intakes for the sake of 3 s after a start |

**Test.** `a_new_process_counts_a_silent_server_once_when_that_comes_back`. My first version passed without the fix: it restarted the intake that the servers ask, and the others send counts only with news of their own.
