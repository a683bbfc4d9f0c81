# The independent check

## The problem

The simulator and `bench` share one checker, written beside the code that it judges. It reads the edges' own traces, and
a misreading of a promise would stand in both. So `tests/promises/` was written from the promises and the manual alone,
without reading that checker or the protocol's source. It sees only what a reader, a publisher and an origin see.

## Choices

| Question | Choice | Why, and what lost |
|---|---|---|
| Which pages to purge | Mostly fresh ones, each purged once | On a hot page the next purge hides a lost one within a second. |
| When to read them | Some only after the fault | An unconfirmed edge revalidates, so a read during a split replaces the evidence. |
| What to count | Also reads at an edge whose last answer was old | Most reads could never have failed: of 138,119 bound by the 10 s, 27,160 were at such an edge. |
| How to test `saved` | Cut three cities off, kill everything else, wipe three disks | Killing only intakes proves little, since heads keep 60 s of history and would hand the purges back. |
| How to know "applied" with no trace | The edge's own `detail=purged` on one page binds its sibling | Only for purges with one key, because a batch may span frames. |
| Who is connected | From the faults, with a sure and a possible span for each | Safety uses the sure span and liveness the possible one, so a late fault command raises no alarm. |
| Processes | One, for the origin and all clients | One clock and no error term. The cost is about 1,000 reads a second, which is too few for latency figures. |

## Does it bite?

Each check fails on a doctored record (`test_check.py`). On the real system, the `control` phase wipes all seven disks while
three cities are cut off. That is beyond the guarantees, and it gave 171 stale reads for `saved`, 237 for `never-lost`, 315 for
`bounded-staleness` and 188 for `receipt`, in 30 s. With three disks wiped, the same phase gives none.

## What it found

No stale read, lost purge or false `done`, in any run within the guarantees. Three lesser faults:

1. **A head that came back at once left its city behind.** Killed and restarted at the same address within about 0.2 s, it was
   never missed, and members were over 1 s late with purges sent in that moment, even with no loss. It showed as one late read in
   6,564, which looked like the busy machine until the faults beside it were listed. `edges_bounce` now aims purges at that moment.
2. **A paused or dead head vanished from receipts.** With three heads dead, receipts said 15 applied of 18, none barred and no city lagging.
3. **`Cache-Status` said `hit` for a read that had waited seconds for the origin.** Its own fetch was overtaken by a purge, and it then
   found a later reader's copy. The body was right. It came twice in 220,000 reads, and then 312 times in 298,000 once the origin
   answered the second fetch faster than the first.

All three are mended. Aimed at bouncing heads, 3 of 2,870 reads were late before the fix and 0 of 2,085 after, which is a small sample.

One check changed with a rule. A hard purge now judges a copy by the fetch of its body, not by its last 304. So `no-over-purge`
allows that refetch, and `hard-purge-drops-body` requires it. The new check fails on the older binary, 9 times in 35 s.

An edge that returns at a new address leaves its old self in receipts, as barred, for about two minutes. No promise covers that.

## Wrong guesses

- Phases grew from 16 s to 50 s, and the harness looked saturated. The sweep was fetching slow pages again for restarted edges.
  Making a page fast after its first fetch mended that, and by luck made the third finding common.
- A receipt from a muted intake counted an edge that had no path to a majority as applied. It was right: in a one-way split the
  edge still heard the purge, and told the intake in its own city.

## Runs

All on one 32-core machine that other work kept at a load average of 30 to 100, and at times 380.

| Run | Commit | Reads | Safety | Liveness |
|---|---|---|---|---|
| Full, 15 phases | 1271f8e | 307,449 | Passed | One read over 1 s late (finding 1). Catch-up in 5.5 s. |
| Full | 99d399a | 304,218 | Finding 3 | Two reads over 1 s late (finding 1). São Paulo had 15 of 295 over 150 ms, where 14 may be. Catch-up in 5.0 s. |
| No emulator | 99d399a | 107,112 | Finding 3 | Passed |
| Full, cut short by the machine's disk filling | 2c69ba9 | 196,325 | Passed, 13 phases | Passed, but for the catch-ups that the cut left open |
| Full | 2c69ba9 | 316,711 | Passed | Passed. Catch-up in 3.9 s. |
| Quick | 2c69ba9 | 25,282 | Passed | Not judged |

The run with no emulator used `larkspur init`'s configs for 7 intakes and 21 edges in one network namespace. Splits were the
kernel's blackhole rules, and pauses and kills were signals. It had no delay, loss or power cut.

**Not done: separate machines with real power loss and replacement.** The machines could not be started. So nothing here shows that
an acknowledgement waits for the sync; that rests on the simulator and the log's own tests.
