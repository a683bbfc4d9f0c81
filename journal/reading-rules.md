# One number for the rules of reading

**Problem.** A copy keeps the keys that its release gave it, and was stored by that release's idea of what is private. Both changed in 0.5.0 and again in 0.6.0.
The first time, a bit in the stamp said "this release", and the next release set the same bit. Nothing at all told a module that its agent read URLs otherwise.
So after an upgrade by the manual one reader got another's page, and between the two restarts a cache served a purged page after `done`.

**Decision.** `READING_RULES` names those rules, and three places record it.

| Place | Under another number |
|---|---|
| The gate, beside the confirmation | The module is unconfirmed, and what it fetches meanwhile is dead |
| Each stamp | The copy is judged by the reader's keys too, and its stored headers are read again |
| Each record on the edge's disk, as a last byte | The copy is kept only if today's rules give no further key, no fewer readers and no shorter life |

Modules up to 0.6.0 know no number. So the confirmation has moved to a new word, and the agent zeroes the old one.

| Option | Why not |
|---|---|
| Raise the gate's `MAGIC` | Old modules could not attend the new gate. They would count as unguarded, and hold every receipt |
| Drop every copy of another number | Nearly all read alike, and a shield's disk has terabytes |
| Use the release's version as the number | It needs no test, but each upgrade would then cost hits, also one that changes no rule |
| Put the number in the low byte of the lease's word | One atomic load, but a withdrawn lease would then hide it. A fetch must know the agent's rules at all times |
| Test a digest of keys and verdicts over a corpus | The corpus would have lacked `_rsc`, as it would any input that a new rule is for. The test hashes the rules' code instead |

**A twin that the scripts lacked.** A new module beside an old agent revalidates every read, so it serves nothing old. But a page that it fetched then had the new keys,
while the old intakes purged by the old ones. Read next after the upgrade, it was an old hit. That is why such fetches are dead.

**Cost.** A server gives no hits from its agent's restart to its cache's, in this upgrade and in any that raises the number. A hit on an earlier release's copy works out the
reader's keys and reads the headers again, until a new body replaces it. That was not timed. A refactoring of the hashed files also asks for a higher number.

**Left.** A copy whose fault left no trace in its stored headers, such as a trailer that called it private. The changelog names those.
A model tester showed [the twin one level up](bugs/a-server-upgraded-before-its-intakes-kept-a-page.md).
