# Tests that could pass or fail by chance

**Found by** a model that read the suites for what rests on a seed, on a set time or on a missing part.

## Expected failures on one seed

The reboot among slow peers pinned one seed of `chaos`, and passed whenever the sizes of messages changed. It now delays one of three intakes on purpose.
With 1.6, 2 or 3 s each way, ten seeds of ten have their copies revalidated. With 1.2 s or none, no seed does. A first try delayed four of seven intakes and showed nothing,
since the rebooted one then has no prompt majority to go on with.

| Other miss | Seeds that showed it | Now |
|---|---|---|
| A city on 2 Mbit/s | 10 of 10 | Unchanged |
| The poorest sites | 4 of 4 | Unchanged |
| Starved servers | 8 of 10 | It tries up to 150 seeds, and ends at the first miss |
| The large world, which had three seeds | 3 of the first 5 | Likewise, as do the simulator's other searches |
| A few edges at a queueing origin | About 1 in 13, by an earlier count | Likewise, with 300. Its cause is unknown, so it is not staged |

## Tests that examined nothing

| Gap | Remedy |
|---|---|
| A skipped Python test passed, as did a pattern that matched none | `tests/strict.py` fails both |
| The tests of HTTP/2 to an origin were always skipped, since Debian's nginx is too old | `tests/caches/run BINARY nginx-http2` runs them, and fails on such an nginx. `scripts/test` still does not run them |
| No script ran the ignored tests | `scripts/test ignored` does |
| The test of a publisher's own bound left out three assertions if its reads came after its fault of 5 s | It then stages a longer fault, and fails if none outlasts the reads |

## Races

All but the last were found by reading, and none of those was seen to fail.

| Race | Remedy |
|---|---|
| Two tests had to read while a pause of a set length lasted | The agent is frozen until they have read |
| A test went on once it had sent `SIGSTOP`, while threads might still run | The Rust tests of operators and of lost segments wait until all have stopped |
| The outside checker signalled any live process with an ID from `cluster.json`, which may be out of date | The process's command line must name the node |
| `gates_lost` deleted the gates 2 s after it had asked for the kills | It waits for each agent's death |
| `no-over-purge` failed once under load, on a read that waited 2 s and got the old copy as `stale-if-error` | See below |

An edge gives that plain detail only if no purge has struck the copy. The reply does not say why it asked the origin. That it was unconfirmed then, and confirmed by the end, is inferred.
The check now passes over such a reply if it is the very copy that the edge held. A fallback that says `soft-purged` is judged as before.

## Still open

`a_confirmed_revocation_holds_…` once met a closed port with nothing logged, and the cause is still unknown. Its daemons logged only errors, and one that stops of its own accord gives
its reason at a lower level. A failing test now shows each daemon's last lines at that level.

These still rest on a set time, for want of a condition that a test can see: an edge's taking up of new keys under the same name (3 s), the copying of the history (3 s), and a disk's return from a hang (1 s).

## Privacy at nginx

The outside checker had left every guarded cache out of `privacy`. With all 34 kinds of page sent to the nginx of an upgrade, 12 were shared: two with `Authorization`, two with a
contradictory or misspelt `Cache-Control`, and eight with a forwarding header. The other 22 are now judged there too. Varnish and Traffic Server are still left out.
