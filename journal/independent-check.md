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

## The repeat, after the last fixes

By someone who wrote neither the product nor the checks.

| Run | Commit | Seed | Reads | Safety | Liveness |
|---|---|---|---|---|---|
| Full, load 80 to 165 | f8ea8d8 | 747415 | 343,776 | **Failed** `unsure-never-serves`, 105 of 20,839. The other ten passed. | **Late:** `accepts` 41 of 1,763, and São Paulo 20 of 397 over 150 ms. Catch-up in 5.2 s. |
| 15 machines | f8ea8d8 | 399725 | 279,692 | Passed | Passed. All 7,215 reads at 150 ms got the new page. Catch-up in 0.6 s. |
| Full, load 33 to 56, because the protocol lost a setting (f4b5ba1) | cdaf261 | 760525 | 318,951 | Passed | Passed. Catch-up in 3.4 s. |

**The failure was the check's.** All 105 were hits at one edge, which was paused across the second between two splits. The check
counted it as cut off for 14 s. But its city had a majority in that second, and a neighbour can pass that on. Its two neighbours gave
221 hits in the same time, and none of its own ignored a purge from the gap. The danger would be a pause that stretches the 10 s, so
that was staged twice, with the edge waking 4 s into the second split. Its last hit came 9.99 and 9.86 s into the split, like theirs.
Since cdaf261, which a second person checked, an edge that wakes in a split has its city's 10 s. On the same record, that judges 20,696 reads and none is wrong.

**The lateness.** Eight of the 41 fell in stalls of up to 3.6 s that the harness shared. The other 33 were 503s from intakes that had
restarted over 3 s before. This seed puts the flood first, so they had 3 million keys to fetch, and took up to 12 s. That is no
regression: side by side at load 60, wiped intakes took 2.6 to 3.0 s, and 4.1 to 4.7 s with a binary from before the last fixes.

**Separate machines.** Seven intakes had a two-core virtual machine each, 35 edges shared seven more, and the clients had one. They were
about a quarter busy, at 10 purge requests and 1,000 reads a second. Between four sites the round trips were 80 to 250 ms, with 10%
loss, 3% duplicates and 5% reordered. In 287 s, all from outside:

- Two-way, one-way and three-way splits of 14 s, and a site paused for 13 s.
- Three power cuts, which drop unsynced writes, to every machine but those of two cities that had been cut off 5 s before. Twice the
  disks were slowed first, to widen the time before a sync, and three were wiped as well. `saved` judged 61,755 reads, 1,247 of them
  at an edge whose last answer was the old version.
- An intake's machine destroyed and replaced.

No build that acknowledges before its sync was run there, so it is not known how surely this would catch one.

**The lab's `no-over-purge` had been loosened too far** with the rule for hard purges (f9bc945), by dating every copy by its body.
That excused three losses that the rule does not need: after a soft purge, by a revalidation, and of a body that a new process had
fetched again. Each now has a test that the loosened check fails. With the tighter check, `chaos` seeds 0 to 199 judge 1,206,461 reads
and none is wrong. The check here already told soft from hard, but shared the second fault, and had no test with a 304.

## The repeat, after catch-up was redesigned

Both runs used the release binary of 34a39c7, once each, at a load average of 5 or less.

| Run | Seed | Reads | Safety | Liveness |
|---|---|---|---|---|
| Full, 18 edges | 222299636 | 322,069 | Passed | **Late:** São Paulo had 20 of 291 over 150 ms, where 14 may be. The other six passed. Catch-up in 4.2 s. |
| `deep_backlog`, 60 edges | 455212712 | 125,646 | Ten passed. `saved` was **untested**, because no intake dies in that phase. | Passed. Catch-up in 6.8 s, with at most 33.2 MiB of purge state. |

**The lateness is a detour, not load.** All 105 late reads, at any edge, fell in `partial_split`. Outside it, 0 of 4,626 were late.
That phase leaves São Paulo only the routes through Johannesburg and Sydney, and 19 of its 20 came from intakes whose fastest
remaining path takes 158 to 188 ms. The other had a path of 129 ms, but was sent 0.8 s after the cut, probably before the new route was
in use. The guarantees excuse what light does not allow. The check does not, and is unchanged, so its verdict depends on how many samples
fall in that phase. São Paulo's two earlier misses may have had the same cause.

**The deep backlog.** `long_split` leaves 22 MB to read, which fits one node's history or cache. The new phase had 5,956,210 purges,
or 48 MB, acknowledged while Europe's 16 edges were cut off. It healed at 10% loss and 40,000 purges a second. From 1.2 to 7.1 s after the heal,
one head was killed and left down, the other three were paused, and there were four more kills and five more pauses. Until 4.6 s, at least 13 edges
were still catching up. European edges that never restarted then gave 4,521 reads of the 435 pages purged in the split, and none was old.

## The repeat, after catch-up was given up to 60 s

One full run of 03a0a8d, seed 222299636, load 12 to 24: 320,574 reads and 10,627 purge requests. All 11 safety checks passed, and six of seven for liveness. Catch-up took 3.5 s, so the longer wait was not exercised.
**`fast-95-percent` failed again:** São Paulo had 22 of 343 over 150 ms, where 17 may be. All 22 fell in `partial_split`, from intakes whose fastest remaining path takes 158 to 188 ms. Outside that phase it had 0 of 313, and the other edges had 3 of 5,344 in the whole run.
By reading, the change cannot serve a stale copy, since the edge stays unconfirmed while it waits. But an edge that finishes in 30 to 60 s misses the 30 s of `catch-up`, so `docs/guarantees.md` lists that as beyond its assumptions.

## Clocks, the table, wordings, privacy and the upgrade

The promises grew, and the checks for the new ones were again written from the manual and the running binary alone.

| Question | Choice | Why, and what lost |
|---|---|---|
| How to fit 29 phases into minutes | Clusters side by side, each with a harness of its own | Phases mostly wait for the 10 s to pass. Each edge's timings are added up over the lanes: judged apart, one late read in five failed the 95%. |
| When to change the table | Throughout every fault, at any intake | A phase of its own would never meet a wipe or a stopped clock. |
| How to judge a purge in other words | Record what it plainly means, and let every check bind it | A refusal passes only where the manual does not promise to take it. |
| What a bad clock excuses | Only that node, until the bound has passed on its own clock | It came to about 100 reads a run, and the report counts them. |
| `fast` where no path takes under 150 ms | Judge it 10 to 35 ms after the floor that the faults leave | Leaving those purges out would pass any detour. 35 ms is the room that 150 leaves over the world's p95 floor. |
| A starved harness | Start no new stories while its timers are 50 ms late | At a load average of 200, stories piled up until one phase took 160 s. With this, a full run took under 4 minutes at 200 to 286. |

### Does it bite?

Every check fails on a doctored record. On real processes:

| Run | Wrong |
|---|---|
| The released protocol with slewed and frozen clocks (d3e14b5) | `never-lost` 940 of 1,997, `receipt` 619 of 5,054 |
| ab9aa33, with lost segments, every wording and private pages | `saved` 50 of 3,143, `a-200-purges` 129 of 492, `no-shared-page` 66 of 176 |
| All seven disks lost | `changes-kept` 182 of 385. No longer `saved`: the edges now notice, and empty their caches. |
| An upgrade that deletes the logs | `upgrade-keeps-purges` 50 of 50, `receipt` 337 of 2,672 |

`revocation`, `moved-host`, `own-bound` and `publishers-stay` have failed only on doctored records. The first three did see real
wrong answers from nodes whose own clocks had stopped, which they excuse.

### What it found

1. **An outage of every intake during a split made the doubt the whole of a purge's lateness.** Cut-off edges dropped copies fetched 10 s
   after their purge: 45 reads with true clocks, and 48 with a slew. Mended in 36288c4.
2. **`Cache-Status` said `unconfirmed` for a stored copy,** when the confirmation came while the reader waited. Once in 1,001, and mended.
3. **Changes at different intakes take turns.** At about two commands a second, 312 of 869 reads of a new host still got 421 after 1 s. With no other change running, none of 174 did.
4. **Under a bound of 2 s, receipts took up to 5.6 s** in the seconds after intakes restarted.

Each assumption and caveat of the manual was then read for what an ordinary fleet does, and the likely ones were tried by hand on 55e4ff9:

| Tried | Got |
|---|---|
| Change a publisher's origin while an edge is cut off, then purge | `done`, and that edge still fetched the page from the old origin |
| The publishers file lacks its last line for 3 s | That publisher was removed, and its token revoked for good |
| `token revoke` on a machine whose intake is down | Exit status 0, and the token still worked |
| An edge frozen with its clock: 1.5 s or 3 s in a split, and 11 s without one | Nothing stale; stale hits for 0.7 s after `done`; the first two reads stale |
| Every intake's folder lost, with an old file in place | A revoked token worked again, and the edge said it was ready |
| 35 less common forwarding and proxy headers | Ten reached the origin, and so the next reader's hit |

### Wrong guesses

- A `done` receipt for a purge from before the upgrade seemed to prove that its log had survived. It passed with every log deleted,
  so the check now compares the segments too.
- Every `PURGE` got 400. The harness sent a timing header of its own with each request, and the refusal was right.
- A moved host's copy seemed to be dropped twice. The edge was cut off, and had fetched the second one for the former owner.

### Runs

All on one 32-core machine that other work kept busy, with debug builds.

| Run | Commit | Load average | Reads | Safety | Liveness |
|---|---|---|---|---|---|
| Quick, with three upgrades | 967826e | 64 to 112 | 210,668 | Passed, but for findings 1 and 2, which were judged apart | Not judged |
| The same | 13f2592 | 202 to 250 | 174,777 | The same | Not judged |
| Full | 13f2592 | 197 to 286 | 468,536 | The same | **Late:** `accepts` 63 of 3,077, all in `long_split`'s lane, whose harness stalled for up to 2 s; `receipt-time` 3 of 148. `fast-95-percent` passed with 56 of 7,437 late. Catch-up in 14.9 s. |
| Quick, with three upgrades, and nothing judged apart | 58d28ca | 152 to 182 | 212,635 | Passed | Not judged |
| Full, the same | 58d28ca | 96 to 186 | 558,112 | Passed | **Late:** `accepts` 2 of 3,387, both 503s; `receipt-time` 1 of 228; `bounded-cost`, because Tokyo's edges also took the last resort in the lane that loses segments. `fast-95-percent` passed with 61 of 8,944 late. |
| Quick, with three upgrades, seed 19217 | 4dddb74 | 66 to 110 | 132,307 | **Wrong:** `no-over-purge` on 6 reads, because new edges took the last resort after segments were lost on every intake. The other 19 checks and the three upgrades passed. | Not judged |
| Full, seed 3000 | 4dddb74 | | 788,327 | All 18 passed | **Late:** `open-loop`; `accepts` 2 of 4,662; `receipt-time` 4 of 292 |
| Quick, with three upgrades, seed 19217 | 3a47eab | 21 to 229 | 146,142 | All 20 checks passed, `no-over-purge` on 96,521 reads | Not judged |
| Full, seed 15573 | 3a47eab | 21 to 229 | 447,158 | All 18 passed | **Late:** `open-loop` 8,471 of 15,915; `accepts` 6 of 2,818; `fast-95-percent` at two edges, with 141 of 6,646 late in all; `fast-99-9-percent` 13 of 6,631; `receipt-time` 1 of 181. Catch-up in 17.1 s. |

3a47eab is the fix for the failure at 4dddb74. Its two runs were made once each, side by side and beside builds. Their harnesses stalled for up to 0.9 s and 3 s,
and skipped 41% and 53% of the load. A seed repeats only the order of the phases, so one pass does not prove that the failure is gone.

## After the last two fixes

At 8dd40f8, `--full` with seed 32612 and `--released` with seed 16076 each ran once, and failed no safety check. `docs/performance.md` has the counts, and the two liveness checks that were late.

## Real machines, a real burst, and the newer promises

The one earlier run on separate machines had ten purge requests a second and only built-in edges. `deploy.py` now sets up a mixed fleet from the manual, and
`drive.py --burst` adds 40,000 keys a second. `docs/performance.md` has the layout and the last figures.

| Run | Commit | Reads | Result |
|---|---|---|---|
| 16 machines | 318b3e0 | 462,936 | Nothing stale or lost. **Wrong:** `unsure-never-serves` 4, `no-over-purge` 14, `copies-kept` 140 of 340. It was stopped by hand in its last sweep. |
| The upgrade, there | d4aa7dc | 117,308 | Passed. No intake was cut off, so that check was untested. |
| 16 machines | 5d558a3 | 398,527 | Every check passed. The checker had been changed as below before this record was read. |
| Agents, an era and sifting, with shields, on one machine | d4aa7dc | 102,705 | **Wrong:** `no-over-purge` 37. At a load of 120, `accepts` also had three 429s, sent in a bunch. |
| The same with 12 edges, and the quick run | 5d558a3 | 66,370 and 231,209 | Passed |

Each wrong verdict was traced to its reads. None was an old page. The emulator spares HTTP between tiers, so most had never come up.

| Seen | Cause | Done |
|---|---|---|
| Four hits on a cut-off nginx | Each read waited on the cache's lock until after the heal | The check spares a read that outlasts the split |
| Seven refetches behind a 3 Mbit/s link | Purges queued on it, which is time on the wire | The link's spell adds to that edge's doubt |
| Seven at children, two of them bystanders | The fetch was in flight when sifting began, or had waited over 20 s on a silent shield and was dated by its start | Both are in the manual, and are excused only there |
| 37 at connected children | A cut-off intake refused a purge, which came at the heal and counted from then | Excused until that intake is back |
| nginx lost every copy in a power cut | These machines had not written its files back after three minutes, and it logged them as too small | The second run syncs once, 86 s before the first cut |
| **Varnish kept readers waiting 21 to 28 s** | The manual's VCL gave a fetch through a shield no time limit | It has one now. With a frozen shield, a read took 5.0 s. |
| Two full disks stopped no intake | Probably the history made room by deleting itself | The second run keeps filling. Both intakes then refused, and the rest went on. |

Each new excuse has a test that shows where it ends. The sweep was also too narrow for misses that cross a lossy link: it ran for minutes, into later faults. It is 40 wide there now.

Whether an agent keeps its copies cannot be told from the usual bystanders, since reads during the fault refill them. So twenty more are read only between faults.

### Others' changes to the checks

| Change | Verdict |
|---|---|
| 731032c, shields in the lab | **Too loose, and narrowed.** It also excused purges sent up to 30 s after the heal. |
| 12dccb5, eras | Stricter overall. **One excuse narrowed:** any fast clock, even by 500 ppm, allowed an era at once. It now shortens the 20 s by its own rate. 300 `chaos` seeds then failed no safety check. |
| 12dccb5 and bfc283f | Still loose: once the faults allow one era, every later absence may empty a cache and count as applying its purges. Stale reads are judged all the same. |
| 3288450, shields here | Each excuse is the manual's. It had no test, and now has. A child's claim of a miss can no longer be checked. |
| 2c6378a | It believes an agent's bookmark for 1,024 frames a stream, at the time of the restart. Only reads would catch a false one. |
| 8dcd6e6 | It lets an intake that cannot vote count towards the wait for an era. That excuses only a refetch, but the manual does not say so. |
| 65d2579 | Physics gives it, and it ends with the last slow sync. |
| 8dd69e0, c53a917 | Stricter |
| 1a58541, 19d7c2e | The same assertions, still aimed at their subject. No `corrupt` fault reaches the history now. |
| 5b050f9, 2456e7d, e726524, b0e15a2 | As strict. The one test that 5b050f9 deleted asserted the wait that it abolished. |
| 318b3e0 | Two unit tests replace one that passed without its rule. Nothing now tests from end to end that a resumed head keeps its backlog from its city. |
| 76f9a17 | A little weaker: it skips the first 500 ms, so a former grantor that answers need never be told. The test with a silent grantor still demands the asks. |

## The last review

By reading only, by someone who wrote neither the product nor the checks. It covers every change to the two checkers' excuses since the table above, and the changed assertions listed here.
Commits that only add tests were not read. Only b413ad1 can excuse a stale read. The other new excuses allow a needless refetch, or a read that the other checks still judge.

| Change | Verdict |
|---|---|
| b413ad1, a lone racing intake | **Wider than the guarantee,** which says "hears no head". The check asks only that each server was on poor links at some moment of the wait, so loss above 10% qualifies. It needs a network of one intake, whose clock is over a tenth fast. |
| 1ca170c, a start while an intake is silent | The reason holds, and a test shows where it ends. But physics does not force it, and the guarantees' list of doubts lacked it when it was added. |
| b68847e, a stopped clock allows an era | It follows what the product does. The guarantees did not say that an intake whose clock has stopped counts as missing, which can cost every cache. |
| 004965e, ce828fb, 724d438 | Each lets an era come sooner: by a pause under 3 s, a hand-over of 2 s, or a freeze that the intake cannot see. The first is fitted to the product's queue. A long pause still restarts the wait, and that is tested. |
| 5100941, a slow relay | The guarantees give it. It takes any node's clock, on the purge's path or not. |
| d32ec91, full disks | The guarantees give it. It is a little wide: each disk need only have been full once, whether or not its log dropped a frame. |
| 307489b, real links | A hit that waited for the heal, and a refused purge behind a shield, are the manual's. Two are wider: a thin link adds its whole spell, whatever it queued, and any split excuses a fetch in flight, where the manual says a long catch-up. |
| 8e7b424 | Narrower in reach: `copies-kept` no longer judges agents killed in other phases. Its own phase is as strict. |
| 9eb5052, 3733d1d, 75ee7d7, 20f549a, 2684884, 08eb5eb | Stricter. The caches' test now purges after the agent has really gone. |
| 7f5bc38 | New checks. Its one new excuse, a last resort in an era, is the manual's. |
| 8cdaebb, 329aa12 | As strict. The sleep in the second is no race, since the links reread the schedule before the next send. |
| ed2f783, 60 s for `TrustDelayedConfirmation` | Stricter: the planted bug must still be caught, and now has time to show. |
| 20fee15 | As large a backlog, now asserted, and a new limit of 15 s. The split is 27 s instead of 89, so other tests must cover one that outlasts the history, and do. |
| b5a6a3d | Weaker: costs must double over 2,000 times the load, not 300. It tests only the simulator's accounting. |
| 86c8133, then 65af317 | The first is as strict. The second moved its last assertion from the relay to the head, so that test no longer shows that a relay spares its own gate. |
| cab2da1 | Weaker: one racing relay instead of two, and from 1.5 times instead of 1.2. What it dropped is beyond the guarantees. |
| 7a95b90, 522a35d, b4ac961, afbefe9 | Exact figures changed with their rules, one test left with its mechanism, and the simulated agent now keeps its bookmark as a real one does. |
| 3dc79d5 | As strict. The least lease under a bound of 5 s falls by 20 ms with its rule, the other rises by 850 ms, and both are now exact. That it ends within the bound is asserted as before. |

0630549 and 993fa5f then put the first three into the guarantees. For b413ad1 that widened the assumption to fit the check: this review saw no run that needs it.

Every named promise has a check. No check was found for these parts of them:

- `accepts` in a split: that the majority's side acknowledges *within 1 s*, and that an intake which loses its majority answers *503* rather than nothing. Both checkers skip splits, and the simulator's trials ask only whether a purge was saved.
- `not-hiding` through *six* other cities. A unit test caps a route's length, but no test was found that serves over one so long.

These rest on single tests, and no sweep judges them: `receipt-time` under the default bound, and from outside, `in-force` for commands that overlap.

## Narrowing the excuses, and auditing `fast`

The promises were listed afresh from the goals, the README and the guarantees, and compared with both checkers. The protocol's source was not read to decide what is right.

### Gaps that were closed

| Promise | Now | First result |
|---|---|---|
| The majority's side of a split acknowledges within 1 s | `accepts-in-split`, in both checkers. It is a check of its own, so `accepts` stays comparable with its goal. | Missed in 3 of 920 `chaos` seeds |
| An intake without a majority says 503 | `refuses`, in both. Only the outside one sees a request that is held as the split begins, since the lab's publishers give up after 2 s. | The slowest real 503 took 2.33 s |
| Serving through six other cities | A simulated chain of seven. The outside check's world has too few cities. | Passed. A chain in Europe missed `fast`. |
| A receipt within the default bound | `receipt-time`, in both | Missed in 20 of 920 seeds. A grantor whose clock was slewed 8% slow took 10.5 s, and one seed took 19.4 s. c391af1 then shortened the lease. |
| Commands given at once are in force within 1 s | `in-force`, from outside | 0 of 1,078 late |

No sweep judges that a graceful stop delays no receipt, or the history. Only the outside check does. During any split, the lab's `in-force` still counts from the acknowledgement.

### Excuses that were narrowed

Each has a test on either side of its edge.

| Was | Excused | Now |
|---|---|---|
| b413ad1 | A lone racing intake, if each server had poor links at some moment | All servers are halted, cut off or losing over 40% at once, for 4 s of its clock (0b3dd2c) |
| 724d438, 004965e, ce828fb | Any break under 3 s that ended with a pause, a restart within the wait, and time that the founder's clock did not show | The wait is on the founder's clock and starts again with its process. A pause hides only its own part of a break (9e71dab). |
| 12dccb5, bfc283f | Every absence after the first possible era | Until the founder, and then the server, have been back for 30 s (9e71dab) |
| d32ec91 | A disk that was ever full, and a thin link anywhere at any time | Only while that server was behind and held the copy (417c346) |
| 5100941 | Any node's lost time, also before the purge | Only while the purge is late, at a node with routes from the intake and to the server (8886561) |
| 307489b | A thin link's whole spell, and a fetch in flight at any heal | From the purge until it has come through, and only for over 3,072 frames (eb55c32) |
| 2c6378a | Any 1,024 frames that a restarted agent named | Only frames from before a scheduled stop (de25172) |
| From the start | Any pause or delay in the 30 s before a purge; any slow disk, for `accepts` | Only if an intake has been absent since; only if every majority has one |

**The lone intake was measured.** With its clock at 4 and 31 times the true rate and one city cut off, silences of up to 4.8 s on that clock never ended a receipt early, and 5.2 s did.
Loss of 10 to 70% never did, and 90% did. So "over 10% loss" was never needed. At 31 times, a sudden delay of 250 ms or a spell of loss makes such a silence too. The check does not excuse those.

### What physics excuses from `fast`

The old rule took the worst path in the 150 ms after a purge's arrival. It erred both ways. It excused purges that had landed before a fault began. It demanded those that a fault caught later
on a long way, and those that spells of loss held up on every path. Now each late purge near a change is followed as a flood (b5f76aa).

The variants were judged on the same 500 runs:

| Variant | Seeds that miss | Verdict |
|---|---|---|
| The old rule | 40 | |
| A flood that is resent as soon as any fault ends, with faults striking only at the sender | 43 | Changed in two ways. A fault strikes what is on a link as it begins: the lab's links let that through, but real ones do not. And a purge that a cut catches need not be resent at the heal, since one that arrives in the cut is excused too (5e23664). |
| Also no excuse for an intake that is recovering, leaving or short of a majority | 49 | Taken. It can send, or refuse. A starting intake was holding purges for up to 500 ms. |
| Also none for slow disks; for fast clocks | 44; 44 | Taken |
| Also no jitter at all in a path's delay | 50 | Not taken. Enough copies would beat the lab's independent jitter, so half of it is an excuse that physics alone does not give. But a path whose typical datagram is too slow is too slow in the goals' words. |

The guess that many misses were the checker's was wrong: that first flood excused none of the 40.

### Arguments

| Argument | Verdict |
|---|---|
| A child's hit may leave a fetch at a silent shield | Accepted for `detail=after-error`, if the copy served is another fetch's (573bade) |
| A real machine's stalls belong in the doubt | Refused. The copy was fetched 4.9 s after its purge, and timers were 0.3 s late. The edge was a shield, so a child had probably fetched the body and the checker had dated it by a later 304 (06271f5). The record was not kept, so that is inferred. |
| A relay's clock can be the second error while the intake is down | Accepted, since the guarantees name it. Only its gain counts, and only in the outage (05f330b). This can excuse a stale read. |
| After a long absence an intake needs a round trip to know that a token is good | Refused for `fast`, whose excuses are paths and links. Accepted for `accepts`: it may refuse for that one round trip (994f911). The absence must exceed 9 s, which the bound allows, and not the product's shorter lease. |
| A floor just under 150 ms leaves out a healthy link's jitter, sending and processing | Half of that jitter is accepted (3dc3989). The rest is not the path's. |
| Recovery may take 60 s with every intake present, if one had drawn an era | Refused. There is nobody to wait for. |
| 429 for a publisher under 40,000 a second whose requests come in bunches | Not excused |

### Wrong guesses

- `refuses` first demanded an answer within the lab's 2 s from the moment of a split, and failed half of all seeds. The manual gives 3 s to notice, and 2 s to save.
- A full disk was taken to restart its intake, and so its wait for an era. That raised a false `no-over-purge` in one of 500 seeds.

### What the sweeps found

Two seeds broke a safety check, under the old checker too. In 400 a purge that reached a frozen intake was dated 793 ms early. In 1416 one relay's stopped clock, while the only intake was down, left a stale copy for good.
Both were mended. Seeds 1500 to 2699 then failed no safety check, though they ran before the second fix. At 70b7e74, seeds 3000 to 3299 missed only `fast`, in 17.

### Others' changes to tests

Every changed or deleted assertion from 50bd974 to 036df0e was read. Tests that were only added were not.

| Change | Verdict |
|---|---|
| 8987b0e, 5cad97d | **A little weaker.** A limit on one draw of loss now binds the mean of three or four. Two and three of twelve draws had missed it. Since 089a966 each draw has a limit too: 9 s for 6, and 11 copies for 10. |
| 4e88460 | **Weaker:** a sieve may pass 3.3% of other keys, not 2%. The catch-up tree's assertions changed with its shape. A look costs the simulator 22 ns, not 10, but now serves eight sieves. |
| 876eefe, 0709b7f | **Weaker.** Two tests left with their rules, and nothing replaces them: the root feeds its city while the head hears no other, and it turns to other cities within 220 ms of a head's death in a lull. |
| 0709b7f | A lossy head now loses 35%, not 40%, and must still hand over. That is harder to tell apart, but no reason is given. |
| a0425f5 | A head needs no spare for four lost answers, where it was 200 ms of them. That follows its rule, and the other side is now tested too. |
| 027f664 | It changes a measure: real transit counts toward the emulated delay. That is documented, and comparisons with 0.1.0 need `--add-transit`. The clock test's limit went from 2 µs to the stated error, on harder input. |
| 16b04ed | Stricter: intakes restart too. It also makes the simulator's starting intake refuse at once, as d105b2c did for the real one. A refused purge is timed from the intake that acknowledges it. |
| de30752 | As strict. The scripted tests of routes and repair turn the direct push off, which would hide their subject. |
| a440824 | Two tests were staged anew with the same assertions, and one left with its rule. Four were added. |
| 758a2de, af48c8b, c391af1, c45d819, d0c8ffc, 59cc0c9, 3c5f57d | Exact figures changed with their rules, or a test left with its feature. |
| 73e4b72, 625b39a | Two unit tests were deleted: a second parent avoids the first one's transit, and a new head subscribes early. Both left with their rules. |
| dae72e0 | One limit fell from 5 s to 2, one test moved, and one changed with its rule. |
| c756c16, e53c941, b6126f3, 7cfbfc3 | Moved, or fitted to a new interface. As strict. |

### The run from outside

`--full --released`, once, on a release build of 994f911 with seed 11193, at a load average of 80 to 190. No safety check failed on 624,574 reads, the three upgrades included.

| Late | Cause |
|---|---|
| `open-loop`, 10,948 of 19,518 | The busy machine |
| `accepts` 134 of 3,292, and `accepts-in-split` 805 of 4,912 | All but one were in the lane with the flood. After each stall the harness sent its requests in a bunch, and 914 of 4,000 got 429. |
| `refuses`, 3 of 818 | The check's fault: waits for a receipt whose intake was killed later (c71b440) |

`bounded-cost` passed this time, also in the lane that loses segments.

The same again, on 70b7e74 with seed 13421 at a load of 96 to 198, failed no safety check on 602,466 reads. It did not pass either.

| Late | Cause |
|---|---|
| `open-loop`, 11,583 of 19,899 | The busy machine |
| `accepts` 10 of 2,960, and `accepts-in-split` 245 of 4,935 | All but six were in the lane with the flood, where 81 of 4,000 requests got 429 and 168 took over 1 s. Five of the six fell beside stalls of over 1.2 s. |
| `fast-95-percent`, at São Paulo: 7 of its 129 punctual reads, where 6 may be | Not traced |

## A second review of those changes

The strict forms below have since been [adopted](a-checker-that-hides-nothing.md).

By reading, and by a reviewer that wrote neither the product nor the checks. It covers the changes to both checkers and to existing tests from 50bd974 to a05933e, against the goals and the guarantees.
Only 05f330b widens an excuse for a stale read.

| Change | Was the old check wrong? | What the new one can hide | As strict would be |
|---|---|---|---|
| 05f330b, a relay's gain | By the guarantees, yes. The goals except no clock, and 0984e2a wrote that assumption after a seed had failed. Seed 606688 leaves a stale copy, and is not mended. | **A stale read.** A racing edge, a later outage of the intake and any third fast clock excused a purge applied in 100 ms. 555e24d ended that. A full disk still counts as "down", and any node as "between", even a dead one, since the span includes the heal. | Count only halted intakes and running relays. Give the excused reads beside any count of safe seeds. |
| 06271f5, a shield's body | Yes, but the failure behind it was inferred. 036df0e then mended a real over-purge with a like symptom. | A shield drops a body that it fetched 20 s after the purge, if any child of any shield read that version in time. | Only that shield's children |
| 994f911, 6655ba6, tokens after an absence | **No.** Holding the request for that round trip meets `accepts` and `revocation`, and so few purges fit within `fast`. The guarantees gained the exception afterwards (e25a355). | One round trip of 503s after each absence of over 9 s | The old check |
| c71b440, a wait whose intake died | Yes | An intake that is cut off holds a waiting request for 14 s in silence, and is then killed. That doctored record passes. | No excuse if it was cut off for all of the first 3 s |
| 7fa5fa3, 1f5d430, `refuses` | Yes: no time was promised then | Any heal anywhere, even of a city with no intake, turns it off for 5 s. | Excuse only if the intakes on its side in that span add up to a majority |
| b5f76aa, 5e23664, the flood | Yes, both ways. It is stricter on the whole. | A purge that is sent 10 ms before a cut of 500 ms may take over 1 s, though the lab's links deliver what is on them. | Follow the links that the run had |
| 3dc3989, healthy jitter | No: the fastest datagram has none | The 150 ms at a city whose floor is within 0.2 ms of it | The old floor |
| 573bade, 7daef8d | Yes | Nothing found. The other checks still judge that hit, and an era only empties caches. | |
| 5cad97d, 8987b0e, 089a966 | **No.** They raised the limits of fault tests. | Nothing now. 767b537 and 9d7b394 mended the product, and the first seeds have their first limits again. | |
| 0709b7f, 876eefe | **No.** They changed a workload and deleted two fault tests. | Nothing now. 6c06a30 restored all three. | |
| a0425f5, 4e88460 | They follow new rules | A spare that is taken needlessly, and 3.3% of other keys through a sieve. Neither is promised. | |
| 28b8f8f | Its tests left with their rules | A late reader that delays its source, a source that overrates its link, and a slow relay with no queue | |

The other changes to the checkers are stricter. Since `fast` and `accepts` changed both ways, their counts in `chaos` cannot be compared with 0.1.0's.

`tests/promises/run --full` does not judge these promises from clients' records:

- A sync before the acknowledgement, since a kill is no power cut. Nor full disks, failed syncs, retention or duplicated datagrams.
- `bounded-cost`, which trusts the edges' `/status`, and loss in one region not slowing another.
- The doubt of `no-over-purge`, which is a flat 2 s there. The guarantees give the time on the wire, and half a second more if late.
- That a starting intake refuses at once, a receipt's time when it is polled or after a change of origin, and `in-force` beside a far intake or an edit of the file.
- That edges see the same versions of the table, and routes through six cities.
- Varnish, nginx and shields, which `scripts/test caches` runs, and every figure for speed or scale.

## The last runs

The promises were listed again from the goals and the guarantees. These had no check from outside, and now have one:

| Promise | Phase |
|---|---|
| Intakes are added, removed and moved, and no cache is emptied | The lane `intakes` |
| Loss in one region does not slow another | `regional_loss` |
| A change is in force within 1 s beside thin links | `thin_links` had run only in the lane that leaves the table alone |
| Service returns after every disk is rolled back | It was drawn in half the runs, and is now in each |

All builds were release builds. Lanes that ran at a high load average say little about speed.

| Commit | Run | Reads | Safety | Liveness |
|---|---|---|---|---|
| 4942f45 | Full, with upgrades from 0.2.0. Load up to 400 on 32 cores. | 683,360 | `upgrade-keeps-purges` 2 of 50, the checker's fault | Nine checks late, with two thirds of the stories skipped |
| 4942f45 | Full, each lane on a four-core machine of its own, with upgrades from both releases | 1,712,352 | `no-over-purge` 1, the checker's fault | Passed, but `segments` and `wipes` were cut short, and four edges there never came back: clients had taken their ports |
| 4942f45 | `thin_links` and four other phases. Load about 40. | 163,574 | Passed | `in-force`: one change, at Chicago, was saved after 1.4 s. c5bb2f7 shortened that. |
| 4942f45 | [17 machines](figures-before-0.5.0.md#faults-from-outside), and two upgrades there | 562,835 | Passed | Passed |
| 6fb8248 | Full, with agents and upgrades from both releases, four lanes at a time. Seed 1634, load 55 to 655. | 1,480,948 | **`no-over-purge` 1** | **`in-force`** 13 of 2,508. `accepts` 35 of 9,016, `accepts-in-split` 171 of 8,561, and `open-loop`. |
| 6fb8248 | Its four most starved lanes again. Load 30 to 158. | 802,326 | Passed | **`in-force`** 25 of 835. `accepts` 85 of 5,431, and `open-loop`. |
| 2255936 | Full, each lane on a machine of its own, with agents and upgrades from both releases. Seed 7351. | 1,856,144 | Passed | **`in-force`** 142 of 2,769. `open-loop` in one lane, at 5.6%. |

### Open

**A body was dropped that should have been checked.** Tokyo was cut off while Vienna became an intake. Vienna took a hard purge, and an edge in Tokyo fetched the page 3.4 s later.
At the heal that edge dropped the body, while a neighbour kept one of about that age. The load average was 550, but the harness stalled for 0.11 s at most after that fetch.
Perhaps the frame came before the edge knew Vienna's clock, and so counted as new. Three runs of that phase with many more such copies did not show it again.

**`in-force` beside bad links.** In the second run at 6fb8248, two changes were late while another continent lost 40%: one at Chicago and one at Tokyo. Intakes on the lossy continent were taking commands too,
and the harness did not stall. The late change of the first run was at Chicago, during `one_way_splits`, at a load average of 650.

At 2255936, 13 changes were late: five in `regional_loss`, two each in `partial_split`, `racing_clocks` and `revoked_in_split`, and one each in `kill_heads` and `lone_changes`. Only the last fell in a long stall of the harness.
**That is probably a regression.** On the same kind of machines, 4942f45 had none late of 3,194 reads, though with another seed. It was not bisected. c5bb2f7 changed when proposers leave each other a turn, and 62f3874 the timings.

The misses of `accepts` at 6fb8248 came in a few bunches, most just after stalls of the harness. Most were 429s, for a burst that it then sent all at once. With a machine for each lane, one request in 20,880 missed.
That was a 503 about 4 s after every disk was rolled back, where an earlier run had had 9 s of them.

### Where the checker was wrong

| It said | But | Now |
|---|---|---|
| An upgrade lost a purge from the history | A receipt may leave `understood` out after a second. Three other intakes gave it. | It asks up to five times. |
| An edge fetched a moved host's page needlessly | It took a hit for proof that the edge had the move. That edge's own clock had stopped, and stretched its lease. | Such a hit counts only once the lost time has passed. |

It also found a fault of the lab: `larkspur up` lost track of an intake that was removed and added again. dec5ff6 mended it.

### The long model checks

`cargo test -p larkspur-model -- --ignored` passed all 20 at 267a362, and again at 6fb8248. Neither the model nor the rules that it compiles changed from there to 2255936.
