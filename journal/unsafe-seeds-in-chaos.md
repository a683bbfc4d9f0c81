# Unsafe seeds in chaos

Partly replaced by [Late purges: clocks choose, and never decide](two-dates.md): the mends and excuses for dating frames.

**Problem.** Eras, resumed agents, hand-overs and the new catch-up had met chaos only by accident, since single faults seldom give a bare majority or a start in a split.
Chaos now draws such *episodes*. About 8,000 seeds were run on successive builds, and 4,500 more of a small world with many splits, restarts and bad clocks ("dates" below).

A seed that passes on a later build has only moved. So where I doubted a cause, I wrote the seed's faults out as a scenario, ran that on many seeds, and took faults away one at a time.

## Faults in the product

| Seeds | What a client saw | Cause | Mend |
|---|---|---|---|
| 600910 | **Stale copies for good** | An intake's clock stopped, so it wrote no marks. Its restart added the wall time since the last ones, which gave the loss back. Cut-off edges saw the same offset on both sides of the gap. | The log anchors the marks at every commit. |
| 202061 (rate 100) | **Stale copies for good** | The guard against a racing relay compared clocks by a bound that leaves out a round trip. When the watch went from 500 to 200 ms, it failed against far peers. | It compares like with like. The seed's scenario failed 8 of 12 runs before, and 0 of 24 after. |
| 605939 | A date 8 ms early, and no stale read | By my reading, a wiped intake's new epoch began over 250 ms behind, since ages leave out the wire, and its clock then raced. | It starts 125 ms ahead of the hearsay. |
| 2629 | A cache emptied | An answer 13 s old set the timers of repair and catch-up, so one lost piece stalled both until the last resort. | Round trips are capped. Its scenario missed `catch-up` in 6 of 40 runs before, and none after. |
| 500660, 600379 | An agent's cache emptied | Its bookmark held frames that had died with a cut-off intake, so the network never reached it. | It waits only for its landmark. |
| 603178 | Needless refetches | An intake lowered a stream's clock by a rounding error for each frame that it read from a log: 14 s in all. | It takes one exact age for each chunk. |
| 602737 | Service stayed down | An intake with a full disk drew an era that it could not open. | It leaves that to the others. |
| 721238 | Two needless refetches | A relay's clock stopped for 4 s, so at the heal it understated its last reading's age by 3.5 s. That reading beat a fresh one by 30 ms, and its offset dated the whole gap. | A fresh reading within 250 ms overrules an old one. That is as safe as if the old one had been lost. |

For the bookmark I weighed two other mends. Keeping the whole bookmark a confirmation behind would repeat half a second of purges at every restart.
Forgiving a shortfall in a minority of streams would let a reborn network with one busy intake pass for the old one.

**Wrong guesses.** For 603178 I first blamed a restarted node that pushed old frames as nearly prompt. It did, and no longer does, but the seed still failed.
Next I blamed edges that read chunks before any digest. A trace of every accepted frame showed the cause in a minute.

## Faults in the checker or the simulator

| Seeds | What was missing |
|---|---|
| 600157, 604611 | An intake that is frozen, or paused for under 3 s, sees no break in its wait for an era. |
| 603323, dates 565 | An intake that is handing over still counts towards that wait. |
| 606005 | An intake whose clock has stopped helps nobody to recover. |
| 600071 | Once every disk has been full, no log need reach back. |
| 721389 | Four of five disks had been full, and the fifth was then wiped, so it could copy only what the others had kept. No log reached back. The seed still misses `catch-up`, as 600071 does. |
| Dates 1539, 1982, 2227 | A lone racing intake that hears no head can end a receipt early, as the guarantees say. My first excuse covered every lone racing intake, and its own test caught that. |
| Dates 1885 | A relay with a stopped clock passes old frames on as fresh. Without that clock, 0 of 16 runs failed in place of 6. |
| 600887 | An edge that starts while an intake is silent dates that stream late, until it hears a newer reading. Believing the hearsay would let one wrong clock leave a stale copy. |
| 605451 | A simulated agent forgot its bookmark while it awaited an era. |
| Dates 323, 3302 | A process that started while told to leave used up its successor's fresh start. This cost only `catch-up`. |

## Left, and not excused

| Seed | What happens | A way to mend it |
|---|---|---|
| 606688 | A date 188 ms early, and no stale read. It needs two slewed clocks, the edge's and a relay's, and a silent intake, by my reading. That is beyond the assumptions. | None is known that is also sparing. |
| 724058 | Four needless refetches, of copies fetched 2 to 3.5 s after their purges, and no stale read. An intake's packets were delayed by 4.7 s just as a split of 41 s began. So the last readings before the gap raised the offset by 4.7 s, and that dated the whole gap. **This breaks `no-over-purge`**, whose doubt covers the purge's own time on the wire and not an earlier reading's. | Not from what the edge hears. A clock that stops for 4.7 s and races by as much in the gap looks the same, and undoing the rise would then leave stale copies. Readings would have to carry proof from nodes that stayed in touch, or be timed by round trips. |

The mend for 721238 is partial: an understated age still costs refetches if no fresh reading follows within 250 ms. The checker does not excuse that.
Seeds 721238, 721389 and 724058 were explained by a trace of every jump in an offset, and of each fault's victims. The two that looked alike had different causes.

606247 and 701437 have since been [mended](one-look-for-eight.md#needless-last-resorts).

## Found at 91b835a, and not yet studied

All three fail in the same way at 5ca372e, so the mends since did not cause them.

| Seed | What a client saw | What was beside it |
|---|---|---|
| 732748 | **A stale copy for good,** on a cut-off edge in Tokyo. The audit also found 159 dates that were too early | Asia was cut off from 6.5 to 26 s. Six intakes' clocks ran 8.3% fast from 11.7 to 25 s, and Washington's was slowed for 3 s of that. The purge was Frankfurt's, at 9.1 s |
| 730041, 730318 | Bystanders were fetched again | Not replayed |

## An intake that stayed at version 1

While origin leases were built, the pinned seed 732748 once failed `table`, and passed on a later commit. A pass by luck would have hidden a fault, so the failing commit was built again.
No node had a wrong table. Washington's intake came back from a corrupt disk with no network's identity, took its peers for a later network, and refused everything for good. Its log's checkpoint had lost the record of the network, and the blank overwrote the sound one from the segments.
That was mended later for another seed, in "Keep a log's network when only its checkpoint has lost that record". The same rule, added alone to the failing commit, makes the seed pass every check. Today 160 seeds of that scenario break no safety check.

## Late receipts

Ten of 600 seeds of `origins-in-chaos.toml` missed `receipt-time`, and so did 5067 of `chaos`. Origin leases were the first suspect, wrongly: every miss was under a bound of 2 or 3 s.

| Seeds | Cause | Now |
|---|---|---|
| 72 | A lone intake's last edge said goodbye. The checker took it to be heard for the 2 s that a hand-over may last | The checker is mended |
| 206, 324 | The checker began a lone intake's wait again at the instant of a heal, before any ask could arrive | It allows half a second |
| 210 | The bound changed while a lone intake's wait was put off. The checker looked for changes only in the first seconds | It looks at the whole wait |
| 114, 5067 | An intake's clock is 8.3% slow. The wait of 1.58 s then takes 1.72 s, which leaves 0.28 s for the asks that show it on a second clock. Late by up to 0.21 s | A known issue |
| 358, 363, 489, 573 | Late by 0.03 to 0.22 s, in a split. By their faults, the only second clock is far away or changes during the wait. This was not traced further | The same known issue |
| 361 | 7.3 s, for a bound that was lowered 0.1 s before a split. By its times, that intake never heard that the change was done. The promise allows 10 s, but the checker allows a second for that news | Left |

The slow clock is no regression. With 6 servers, one intake, a split and 10% loss, six seeds gave 11 late receipts of 967, against 14 in 0.4.0. With no loss both gave 8, and with a true clock both gave none.
A shorter lease under the lowest bound would make room, but it is only 1.29 s, and far edges need that for their hits under loss. A receipt that is a fifth of a second late is the smaller harm.
