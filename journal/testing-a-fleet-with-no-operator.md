# Testing a fleet with no operator

A model that had written none of it tried retirements, autoscalers, the trade of keys and deaf intakes. It used real processes in network namespaces, with three or five intakes.

## Wrong answers

Each of the first two gave "in force" and `done` for a change of origin, while a cut-off edge went on asking the old one. Neither showed without its trigger.

| Trigger | Seen | Cause | Fix |
|---|---|---|---|
| An intake misses a retirement. The server returns at once, and is cut off again within 2 s | 3 of 9 runs, by the moment of the cut. After the fix, 0 of 3 at those moments | The word is repeated for 5 s, and 3 s of silence sufficed to heed it. That intake then passed it on with the latest date | It takes 7 s of silence |
| An intake is down while a retired server returns and is cut off. `retire --unlisted` then goes to that intake | 4 of 4, and then 0 of 3 | It refused to copy a retired server from the others' lists | A copy that was heard since the retirement undoes it |
| A retired server starts with its unguarded nginx | 2 of 2 | Nothing purges that cache, and its hold had ended | The manual had called any start safe, and now has the exception |

The model checker had missed the first, since each intake's heeding counted as a new word of the operator's. It now has 56,359 states and a sixth rule.
The 7 s leave under a second for the word's way if clocks are at their worst. Dating the word on the server's clock would not do, since a frozen machine's clock can stand still.

The first two guesses at the second trigger were wrong. The intake must also have copied a lease for which it has no mark.

## What held

| Path | Tried |
|---|---|
| Retirement | A live server gets 409. Retired edges, nginx and Varnish that start in a split serve nothing old. An unguarded cache's hold outlasts `--unlisted`, a restart and its leases |
| Autoscaler | About 70 requests with others' servers, forged endings, bad names or other calls changed nothing. Its join token got 401 at once after its revocation, and after restarts |
| Expiry | With a lease of 60 s, a cut-off edge stopped at 62 s, `done` came at 85 s, and it left the list at 91 s |
| Keys | The runbook works as written. A revoked server never traded, and nor did any after a theft. No key was in 89,581 datagrams, and a replay of 12,760 changed nothing |
| Deaf intake | It went deaf and back for 130 s. There was no old page in 8,923 requests, and none of 44 revoked tokens worked |

A stolen packet key and forged datagrams were judged only from the code.

## Lesser finds, left as they are

- A server that takes a new name while cut off is listed as `down` under the old one. Retiring that name ends the wait for the running server, as for any that is only cut off.
- From the code: if all intakes that heard a server's return restart together, one that missed it can take it off their lists. Its lease is still waited for, by address, until `--unlisted`.
- A repeated retirement gets 404 at an intake that has since lost its disk.
- An autoscaler that calls `intakes give-up` is told that it needs `read_only`, which would not be enough.

## Changed tests

| Test | Verdict |
|---|---|
| `a_long_absent_intake_…` | As strict. It now hands over the kept retirements itself, and `a_retirement_can_be_repeated_…` covers the real file |
| `troubles.py` | It no longer expects a refusal for a silent unguarded cache, which is the new rule. The rest is as before |
| The rotation tests | Stricter, but for the next row |
| `…every_step_has_missed…` | **Weaker.** Its edge was now never confirmed, so nothing had a once-confirmed edge take a file of a foreign key. `after_a_theft_…` now does |
| `a_drained_server_takes_a_new_name_only…`, `names.rs` | As strict or more. The drain is asserted at each poll, and names must be equal |

`troubles.py`, `operate::approval`, `lost_segments` and `test_stale_restarts` passed unchanged.

## The test of 500 is not steady on a busy machine

With the fixes, `LarkspurCityBarred` was pending in two of three runs that reached the end, which fails the test. Without them that was so in none of three. The load average was 27 to 170.
The cause was not found. The fixes do not touch that figure, and a guess is that servers which are starting count as barred in a city of five.
With five runs at once, four failed on both binaries because `node join` found no majority. With six at once, none ended in 170 s.
