# Retiring servers, and autoscalers

**Problem.** A model tester let 500 servers start and lose power. Each city showed as 99% barred for ten minutes, which pages. Then all were missing, and `status` was 20 KB.
`node give-up` took one name, 10 s and an administrator's token, and ended no unguarded cache's hold. That took `node revoke`, which replaces everyone's packet key.

## Whose server is it?

| Way | Verdict |
|---|---|
| A list in the table | A second register, and 200 entries a minute that something must remove |
| The server says so in its asks | A thief could say so too, and the intake must know it of a server that it has never heard |
| The audit record has each join | It forgets, after about 160,000 entries |
| **The name ends in the ID of the autoscaler's token** | Keys follow from the name, and the intake chooses the ending. It needs no state, and 13 more characters |

With the token's label in place of its ID, a new token would inherit the old one's servers. But two autoscalers that happened to share a label would then retire each other's. The servers of a replaced token expire like any others.

A join token names its maker, and is checked against it at each use. Revoking children with the parent, as for publishers, would have missed one that is added in the same version as the revocation.
An autoscaler's entries share the publishers' pages of the audit record. At 200 servers a minute they would otherwise push out what administrators did in under a day.

## Not paging

| Rule for leaving a dead autoscaled server out of its city's figures | Verdict |
|---|---|
| Always | A city that is cut off would page nobody |
| While every live server there is well | One is always starting, and the dead would then count again |
| **If it fell silent 3 s before its city did** | The rest are judged as before. It guesses nothing, since no wait reads it |

So a city that is scaled to zero by pulling plugs pages until its last servers are retired. It looks just like a split.

They stay in the list as `down` until their origin leases are over, and not for ten minutes like others. Those are just the ones that hold up a change of origin, and the autoscaler finds them there.
If nobody retires any, that is 16,000 more rows beside 20,000. Its cost to an intake was not measured.

## A give-up gave a false `done`

Intakes told each other "given up" with no date. One that had missed the server's return passed that on as soon as the server was cut off again, and the others stopped waiting.
`an_intake_that_missed_a_servers_return_…` shows it with the rule taken out. The earlier model let only goodbyes spread, so it had not seen this.

| Way | Verdict |
|---|---|
| Pass on nothing | Each intake that missed any retirement of the last 80 minutes would hold its vote, and short splits add up |
| Believe only a majority | With one of three down there is none |
| Say how long ago it was | Clocks may differ by a fifth, which is more than the 10 s of margin after 45 s |
| **Name the last ask that it covers, on the server's own clock** | Exact. Notes now carry their lease's date. A restarted intake knows no date, so it neither gives nor takes such word, and [reads the others' leases](bugs/a-retirement-that-one-intake-missed-came-undone.md) |

Holds already ended in that way, so a retirement only had to name the hold's last word. `lab/model/src/retirements.rs` has 20,098 states, and breaks in five steps or fewer without any of its five rules.
[A tester](testing-a-fleet-with-no-operator.md) later added a sixth.

A second way led to the same false `done`. An intake kept its mark when it copied that lease from another, or else a power cut would undo retirements. So once the intakes that had heard the return were removed, nobody waited.
Under new voters a copy now clears the mark. If the copy's intake had only missed the retirement, that costs a wait until the server is retired again. The model has no change of voters, so only `nor_does_it_once_…` shows this.

## Staying off the list

A give-up was kept for as long as the origin lease, so an intake that had been away for longer listed the server again.

| Way | Verdict |
|---|---|
| Distrust an old file | The file is written only when the list changes, so its age is not the time away. A cut-off intake has no file to distrust |
| Drop what most intakes do not know | Starting intakes copy each other, so most would soon know it |
| **Keep the ID until every intake has been in touch for an hour** | About 20 bytes each, and 20,000 at most. It serves only lists, so there an age will do |

## What the test of 500 found

`tests/status-page/test_autoscaling.py` has 550 real edges, 40 at a time, and three intakes that each restart three times for the keys. It takes two minutes and 1.6 cores.

In its first runs one intake listed 498 of the 500 dead. Two had died just as it started: too soon to tell it who they were, and too late to count as silent when it copied the others' lists. It would have refused their names, and with them the whole request.
A new process now also copies those that have been quiet for 0.8 s. An intake that was paused or cut off can lack a server too, so it reads the others before it calls a name unknown. A misspelling therefore takes 1.5 s to refuse.

The record of a retirement is saved after the wait, where a give-up's came before. A token that is revoked during those 10 s then retires nothing.
