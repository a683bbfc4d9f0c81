# The last two known faults

All figures are simulated. One fault was [a full disk](full-disk.md#frames-that-nobody-else-had). This is the other, and two loose ends.

## One check too many

**Problem.** In seed 1101058 an edge checked a copy that it had fetched 44 s after the page's last purge. I expected a fault of dating.

Rebuilt at b375435 and watched, the edge had done right: the purge reached it only after that fetch. The intakes had taken 22 to 25 s to copy a few thousand frames from each other, with no fault in force.
After 90% loss each log holds scattered frames of the other streams. A chunk is cut as the run around the position asked for, and the nearest log was asked first. Some intakes gained two or three frames in two seconds.

**Mend.** Reports already say how far each log reaches without a gap. A log that falls short of the position is now asked last.
Always asking the stream's own intake would need no reports, but that one may be dead or wiped, so it was not built.

| Seven intakes, 90% loss for 17.7 s, then all restart | Before | After |
|---|---|---|
| The slowest intakes' copying, in three seeds | 2.3 to 4.5 s | 2.0 to 2.1 s |
| Seeds that miss `accepts` | 3 | 0 |

That scenario is milder than the seed, which no longer fails on later builds with or without the mend. So the cause is shown, and the mend only on its milder form.
The same slow copying probably lay behind five seeds for which [the checker was widened](no-clock-of-its-own.md#six-seeds-that-failed-no-over-purge).

## A frame that is applied twice

I guessed at a race between the chunk worker and repair. A trace of four seeds of `applied-twice-22.toml` showed none. All 44 repeats, in three of the seeds, lay in a run of frames in doubt that had just been forgotten.

A late run keeps only its last link. As the long delay ends, it seems that an overtaken vouch names a frame inside it. The edge cannot check that one, so it drops the run, of 4 to 10 frames here, and fetches it again.
The repeat is dated by the same mention and the same clock, so it should remove nothing more, and the audit checks its dates.

It was left alone. Ignoring a vouch below the highest would avoid it, but if the highest came from an intake that then died for good, the run could never be proven.

## An edge that starts with no intake in reach

`fast` judged it from 2 s after its start, if any route through other cities was left. A new process knows only the addresses in its config, and the guarantees assume that it reaches one.
So the checker was wrong, and now counts from when it can. That is wider than before: it hides a slow join in the 2 s after such a heal. Giving the lab's edges `seeds` would have tested a config that few will write.

## Fewer timings

Eight timings among the intakes were each one of two things: the second in which all that are in touch hear any news, or the three that no brief pause explains. Those are now the only names, with no value changed.
The wait for logs to agree on a loss was doubled to join them, and a test of recovery time refused that.

## Sweeps

Seeds in which a check failed, before these mends. No other check did.

| Build | First seed | Seeds | `audit` | `no-over-purge` | `fast` | `accepts` | `not-hiding` | `in-force` | `accepts-in-split` | `catch-up` | `receipt-time` |
|---|---|---|---|---|---|---|---|---|---|---|---|
| b375435 | 1100000 | 3,960 | **5** | **10** | **252** | 29 | 22 | 13 | 11 | 11 | 6 |
| 950e1cb2 | 1200000 | 330 | 0 | **1** | **12** | 2 | 2 | **4** | 3 | 1 | 1 |
| 42a32fa5 | 1400000 | 230 | 0 | 0 | **8** | 1 | 1 | 0 | 0 | 0 | 0 |

After them, about 430 seeds from 2100000 at 6fb8248 failed no safety check, and 20 missed `fast`. Those were not reduced. In 2100305 the only intake's disk was full while an agent was down.
That forces the last resort, which `no-over-purge` allows and `catch-up` and `not-hiding` count.

At 2255936, 5,000 seeds from 3000000 failed `audit` in 2 (3001831 and 3000481), `fast` in 256, `in-force` in 23, `accepts` in 18, `accepts-in-split` and
`receipt-time` in 9 each, `not-hiding` in 5, and `refuses` and `catch-up` in 1 each.

## A recovering intake waits for no edge

Once other changes had slowed catch-up's start a little, the test of gappy logs failed: copying took 2.3 to 3.3 s. For over a second of that nothing came.
An intake that lacked many chunks ordered them from nearby feeders, which were behind too. It now goes to the logs until it has recovered, and takes 0.8 to 1.3 s in four simulated seeds.
I first blamed the size of a download's first request. Putting that back gained 0.4 s at most. This has not been run on a fleet of real machines.
