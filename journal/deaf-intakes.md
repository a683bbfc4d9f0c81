# Deaf intakes

**Problem.** An intake that could send but not receive made every `wait=applied` take 8.9 s, for as long as the fault lasted. A dead one costs that once.
Each of its reports is also an ask, and its peers cannot know that their answers are lost. So they kept waiting for the leases that it might grant, while the progress in its reports stood still.

| Option | Verdict |
|---|---|
| Peers stop waiting for an intake whose echo is old | False receipts. An answer may get through at any moment, and give it a lease |
| Peers stop answering it | After a split each side's echoes are old, so neither would answer. Echoes also drive recovery and routes |
| Peers answer, but mark the answer as good for no lease if the asker lags | An intake that is behind on purges would lose its lease for tokens too, unless each asker had two leases |
| It stops sending | Two deaf intakes would never find each other again |
| **It says in each report that it *abstains*, while it has heard no majority for 1 s** | Chosen. It alone knows that it is deaf |

Only the last was built. An intake rests no lease, for edges or for tokens, on a question that is as old as its last abstention. Peers do not renew their wait for such a report, so it ends as for a dead intake.
When to abstain is free: the model lets an intake do so in any report. Without the promise it gives a false receipt in six steps, and in the scripted network a late answer lets the intake take tokens under an old table.

**Cost.** One byte in a report. After a split of over 1 s, an intake of the smaller side gets its first lease up to one round trip later.

An intake that loses only most of what it is sent still hears a majority, and delays each receipt by as long as it takes to get the frame. In the scripted network that was at most 0.33 s at 85% loss, 0.72 s at 95% and 1.6 s at 98%, before this change.

| Real processes, `wait=applied` at the other intakes | Before, p50 | After, p50 and p99 |
|---|---|---|
| One of five receives nothing | 8.9 s | 0.14 and 0.20 s |
| It loses 85% of what it is sent | | 0.16 and 1.2 s |
| It loses 85% both ways | 8.8 s | 0.73 and 8.9 s in one run, 8.9 and 8.9 s in another |

**What stays.** The last row is not fixed. That intake hears a majority, so it does not abstain. Probably its pulls fail and it falls far behind, but I did not trace that.
An intake with no lease could then report its peers' positions as its progress, and grant nothing until it has them.
