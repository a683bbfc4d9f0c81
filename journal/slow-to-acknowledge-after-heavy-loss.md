# Intakes are slow to acknowledge after heavy loss

**Open. Found by** [`chaos`](intakes-in-chaos.md).

**How it shows.** After 17 s of 90% loss, purges are acknowledged late for a few seconds. None is lost.

**Cause.** Reports get through often enough for a majority, and frames do not. So an intake takes purges and refuses them 2 s later, and its stream is never idle for long enough to write them off.
Frames are saved in order, so all must be copied before the next is acknowledged. With only the last 2 s of that load, none was late.

**Attempts.** Each ran on 6 simulated servers at 3,000 purges a second, where 7,000 to 12,000 purges were late before.

| Once a request has timed out | Late purges | Why it was not kept |
|---|---|---|
| Hold new ones until it is saved or written off | 1,613, in one seed | A held purge is not pushed, and servers missed `fast` |
| Refuse new ones until then | 6,800 to 8,100, in four seeds | Little gain |
| After another second, write off all that is unsaved, and refuse its requests | None in four of eight lengths of the loss, and 68 to 977 in the rest | A write-off just after the heal refuses sound requests. Servers missed `fast` in seven of the eight, against none before, and a scripted test of starts failed |

The last is the most promising. Its misses of `fast` seem to be purges that are now acknowledged, and so judged, before edges have found their routes again. That was not shown.

**Test.** `known_issue_intakes_are_slow_to_acknowledge_after_heavy_loss`, in `lab/sim/tests/simulated`.
