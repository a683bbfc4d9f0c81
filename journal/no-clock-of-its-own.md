# No wait ends on an intake's own clock

All figures are simulated.

## The only intake

**Problem.** A network's only intake trusted its own clock when no edge could time it, unless the edges had seen it race. That had grown a watch, a verdict with a lifetime, a vote,
and a rule that newcomers have none. A clock that raced from the moment of a restart beat them all: in `racing-from-restart-950398.toml` a paused edge could serve for 3.8 s after `done`.

No such rule can be sound. Between two answers a clock that is fast enough looks the same as edges that have died. So either `done` is sometimes false, or a receipt sometimes waits.

| Option | Verdict |
|---|---|
| Trust the clock after a longer silence | Only moves the rate at which it fails |
| Use the wall clock as the second one | It would pass in the simulator, whose wall clock stays true. On a real machine both count the same crystal |
| Note on disk that no lease is out | Helps only a network that has no edges yet, and an old disk makes it false |
| **End a wait only on other nodes' clocks** | Chosen. It is the rule that every other intake already had |

**What it costs.** While the only intake hears no edge at all, a receipt that must outwait a lease stays open. So does a change to the publishers after a restart. It ends at the first
reading of an edge that had been heard before, or 8.7 s after that of a new one. `receipt-time` counts from then, and `receipt` no longer excuses the only intake's clock.

Without the fallback a wait has to outlive its witnesses, since all 16 that are kept may be in one city. A new peer now inherits the samples of the one that was heard last, so any number can time
a wait in turn, where two could. A silent one makes room after 0.5 s, where it was kept for 10. `horizon` went from 15 lines with five cases to two.

**Found by reading.** An edge's goodbye has an endless date, and was taken for a reading of its clock. So one graceful stop ended every wait that the intake's own clock had ended.

## `drop_by` from below

A hard purge that is dated too early acts as a soft one. The lab's origin gives no wrong 304, so only the audit can see it, and the product failed the strict audit twice.

| Case | Cause | Mend |
|---|---|---|
| 202061: 238 ms early | An intake told an edge its *estimate* of another's clock, which its own racing clock had carried ahead | It also says how much of that it guessed. The guess can set an edge's estimate back, and never ahead |
| Every disk lost: 11 s early | The new epoch's clock began again, and the edge aged its frames by the old one | A frame of an epoch whose clock the edge has not been told counts as new |

A third clock still counts when the edge or the stream's intake restarts, because a new process has only another intake's estimate. Taking the last true reading there too would be sound, but with true clocks it would drop
every body that was fetched while an intake was down. The audit allows what intakes' clocks gained in that case alone. `DropBodiesEarly` is the planted fault that moves only `drop_by`.

### What 3,960 seeds then showed

At b375435, five failed the new audit and ten `no-over-purge`.

| Seeds | Cause | Mend |
|---|---|---|
| 1102276, 1102719, 1103005 | An estimate that was ahead was corrected only to within a round trip. A new epoch's clock starts behind by its peer's delay, so behind a slow link purges were dated up to 457 ms early, in 1103005 with every clock true | The estimate begins again with each epoch, and whenever the clock has provably lost time |
| 1100094, and probably 1101031 | My own mend. A repair of an unheard epoch came just before the first confirmation, and counted as new | An edge ignores such a repair if it seems late, and asks again. That seed's timing had moved by then, so only a later sweep bears this out |
| 1101027, 1101373 | An intake returned with a reading from before another's clock lost time, and the new epoch began from it | None. A clock was wrong, so the audit counts its error from when that intake left |
| 1100106, 1100136, 1100387, 1101134, 1102534 | A restarted agent refused its own bookmark | Mended with the bookmark's witness |
| 1100482 | An era began as two full disks had room again | The checker counts them as missing until they are heard |
| 1101306 | A last resort after one disk was full, one wiped, and the third was still copying | None. A later seed, 1200320, shows the flaw: a full disk drops frames that no other intake has copied, and all must then skip them. [Mended later](full-disk.md#frames-that-nobody-else-had) |
| 1101058 | One check too many, after 90% loss and a restart of every intake | [Found later](the-last-two-faults.md) |

**A false alarm.** Behind a delay of 3.3 s, one seed in three seemed to say `done` up to 225 ms early. In all nine that I traced, the frame had been applied already and came again.
The audit now judges a repeat only by its dates. [The cause](the-last-two-faults.md#a-frame-that-is-applied-twice) was found later.

## Six seeds that failed `no-over-purge`

The product kept its promise in all six, and the checker's model was wrong.

| Seeds | What happened | The checker now |
|---|---|---|
| 951528, 952993, 953399, 953736, 955341 | After 90% loss, intakes took 3 to 30 s to copy each other's purges. Until then no confirmation named them, so a copy from that time was checked once. The checker took a purge to be kept away only until a second after the faults | Until a second after its intake acknowledges again, or the server has applied it, and for 30 s at most |
| 952068 | A full disk had room again at the very moment of a heal. Its intake had waited 20 s, and founded an era before it heard the missing one | Allows half a second to hear an intake that returns |

Both are wider than before. The first can hide a needless second check of a page with a refused purge, in the 30 s after a fault, if no load follows. The slow copying is a fault of speed, and `accepts` reports it.

Two excuses became narrower. A thin link excuses a last resort only below 0.1 Mbit/s for 25 s, where any moment below 20 did. A stepped wall clock excuses only unconfirmed reads, and only above 250 ms.

## Batches that did not end

There was no hang. Run one at a time, the 162 seeds of the six batches all ended. The heaviest take 60 to 150 s of a core, and a batch was given 130 s.
