# Slow moments in chaos

**Problem.** `larkspur sim chaos --seeds 10000..15000` was safe, but missed `fast` in 143 seeds and `accepts` in 16. All figures here are simulated.

## How I found the causes

A scratch copy of the meter kept every judged pair. For each I computed the floor *under the faults in force*: the shortest path through live nodes and uncut links.
For one failing server of each seed I grouped the slow purges into episodes, and a script named the largest by the fault beside it. I read most of the listings and replayed six seeds
with `--watch`, so a seed with two faults at once may be in the wrong row. These runs stop 2.5 s after the load, which adds one false miss (11340), left out here.

| Cause of a `fast` miss | Verdict | Before | After |
|---|---|---|---|
| A split, delay or pause has just ended | Mostly avoidable | 60 | 14 |
| A head, or a parent city's head, has just died | Partly avoidable | 47 | 19 |
| The fastest path that is left takes over 150 ms | Physics | 19 | 18 |
| An intake has just woken | Partly avoidable | 8 | 6 |
| A cut has just begun | The time to notice it | 5 | 5 |
| Spells of loss of 100 ms or more | Not studied further | 4 | 2 |
| All | | 143 | 64 |

"After" is 744859c on all 5,000 seeds, of which one missed that had not before. On the fresh seeds 20000..21500 the count went from 48 to 22.

Most misses are of p95 in a run where a server is connected for only a few seconds, so that 300 slow milliseconds are over 5% of its purges.
For physics, take seed 10011: Washington is cut from Frankfurt, and the only way round takes 157 ms.

## What I tried

Each row adds to those above it, and counts how many of the 143 still miss.

| Option | Misses | Kept |
|---|---|---|
| The tree outlasts a split (ed288d6) | 89 | Yes |
| Dead deputies are passed over together (873c215) | 70 | Yes |
| A cut-off head abdicates only to a deputy that other cities hear (77b6b6f) | 70, the same seeds | No |
| A new head subscribes to its neighbours before it has routes (e4f9d48) | 63 | Yes |

**The tree.** After a heal a head waited for its next probe, a round trip for the answer and another to subscribe. Faster probes could save only the first. The frames must already be on their way, so a parent
feeds a silent city for 60 s, and every city keeps its usual parent. With Asia and Oceania cut off for 7 s, the worst server's p99.9 went from 413 to 124 ms.
The price is that a dead city is sent its usual traffic for a minute. A longer split heals as slowly as before.

**Deputies.** Each dead one cost 280 ms. With four of a city's five servers killed, the survivor's p99.9 was up to 1,043 ms, and is now up to 220.

**A round trip as long as a freeze** (abb561d). Fresh seed 20725 left a server unfed for 10 s. Intakes woke from a 16 s pause, read an answer from a head that had since died, and took 16 s for its round trip.
They allowed it twice that, and sent the city's last server to it again and again. The allowance is now at most 500 ms, and that seed's p99.9 is 3.5 s.

| p95 / p99.9 / datagrams a second, seed 0 | Before | After |
|---|---|---|
| `lossy --seconds 3` | 119.3 / 142.5 / 605.9 | 119.3 / 142.4 / 606.0 |
| `burst --seconds 3` | 116.7 / 134.9 / 715.6 | 116.9 / 134.8 / 715.7 |
| `peak-failure --servers 1000` | 117.1 / 137.7 / 871.6 | 117.2 / 137.4 / 871.0 |

Over five seeds of `peak-failure`, the mean p99.9 of the worst 10 s went from 182 to 165 ms.

## `accepts`

In 14 of the 16, a `slow_disk` fault had just ended and a sync that began under it was still running. The check excuses only the fault's own span. In seed 10129 the only intake's disk is slow
from 9.35 to 9.40 s, by 1,841 ms a sync, so nothing can be saved before 11.2 s, yet requests are judged from 9.40. The check is unchanged.

In the other two an intake woke from a long pause to all the requests that had queued, 110,000 purges in seed 12103, and new ones waited behind them for up to 1.2 s.

## Wrong guesses

- I blamed abdication for slow heals in lone cities, since it changes the head every 4 s and loses the routes. The slow servers had in fact restarted during the split, and could not find their own city's head.
- I expected the early subscription to help Sydney most. It changed nothing there (544 against 546 ms): the frames missed before the takeover still need two round trips to pull.

## Left

- An intake that regains its majority holds requests for a round trip. Framing them sooner would push purges that it may then refuse.
- A head's death costs about 200 ms before anyone may act, even when it left gracefully. Feeding a deputy from the second parent would hide that.
- If the head and all four deputies die, the others wait 1.3 s, and intakes may name the dead head for 3 s more.
- A server that starts while its city is cut off cannot join until the heal, and then takes up to half a second.
- With the new catch-up too (03a0a8d), the same 5,000 seeds miss `fast` in 68 and `accepts` in 20. The four more of `accepts` were not studied. In a fresh seed that newly misses it, 70042, an intake catches up 0.8 s later after 90% loss.

## With episodes

After the redesign, seeds 700000..705000 were run at b68847e. A script took each failing seed's first failing server, found its largest run of slow purges, and named it by the first row below that fits.
I read about 35 such listings from an earlier sweep to choose the rows, and replayed few. So the counts say what fault was beside a miss, and do not prove its cause.

| Beside a `fast` miss | Seeds | Such as | What it would take |
|---|---|---|---|
| The slow purges took at most 165 ms | 42 | 700026 | The path that is left is close to the limit, and leaves no time for batching or repair. |
| A link or processor under 20 Mbit/s | 52 | 700035 | The check allows twice the purges' own bytes. Headers, gossip and leases need more. |
| A long delay, and over 1 s | 68 | 700009 | Each hop pays the delay again, so routes must become direct sooner than round trips can show it. |
| A split, delay or loss has just ended | 57 | 700071 | As above: a round trip to find a route, and another to subscribe. |
| An intake has just returned | 33 | 700050 | One that wakes from a freeze now pushes at once (e875162). That alone did not mend 600012. |
| A head or relay has just failed | 27 | 700277 | The time to notice it. |
| A fault of links has just begun | 11 | 700352 | The same. |
| A wild clock | 1 | 702079 | |
| Lasting loss, a detour or jitter | 17 | 700433 | Not studied further. |
| None of these | 1 | 704743 | Not explained. |

| Beside an `accepts` miss | Seeds | Cause |
|---|---|---|
| Loss of 50% or more has just ended | 700096, 700816, 701197, 702987, 704579 | Votes are prefixes, so nothing is saved until the backlog is. In 604232 that took 3 s. |
| A delay or split has just ended | 701397, 702445, 702563, 703392 | The majority returns later than the 500 ms that a request waits. |
| An intake or its disk has just returned | 700767, 701675 | Not replayed. |
| The majority needs a poor link | 701526, 701623 | The check judges only the intake that was asked. |

**`not-hiding`.** Of eleven, eight are brief lapses under a publisher's short bound, mostly a second or so after a fault began. 702757 is a lapse under the default bound, and is not explained.
701016 and 703742 are the two that also miss `catch-up`. Both lost caches in a run with a link of 2 Mbit/s or less.

The short lease is 1.29 s, and a far city's confirmation is already half a second old. Earlier sweeps showed these ways to use up the rest:

| Way | Seeds | Outcome |
|---|---|---|
| A new head has read no grantor's clock | 600216, 601955 | The root now reads the nearest city's, at five asks a second (7a95b90). |
| A head goes back to a lossy intake at each answer | 601105 | An impaired intake now counts as a step further. |
| The grantor and the spare fail together, or only other heads are left | 600600, 701057, 703109 | Left. It needs a spare that is chosen to fail apart, or a head as spare. |
| The grantor's clock stops | 700676 | Left. |

Neither mend shows in the totals: 4 of 1,000 seeds missed before, and 11 of 5,000 after, which is too few to tell apart.

A lone intake's full disk also costs cut-off edges their caches, and so misses `catch-up` (600071, 604389, 604684).
The misses of `in-force` and `receipt-time` in this sweep were not studied.

## What is left of `fast`

**The goal of ten in 5,000 is missed by far.** Of the fresh seeds 710000..711000, 44 miss, which is about 220 in 5,000. Before, 65 of 700000..701000 did, under a check that excused a little more in some places and less in others.
The build had the [direct push](direct-push.md), the [mended repair](repair-after-a-split.md) and the [intakes' mends](intakes-in-chaos.md), and ran with `--settle 3`. No safety check failed, though `never-lost` needs a longer run.

A script sorted the seeds as above, now knowing each slow purge's floor and when it was sealed. I read each listing. Only the kinds with an older seed in brackets were traced, on that seed.

| Kind | Seeds | Such as | Why it remains |
|---|---|---|---|
| A link or processor under 20 Mbit/s, mostly 1 to 5 | 18 | 710153, 710480 | The check allows twice the purges' own bytes. Headers, gossip and leases need more, and a full queue adds 50 ms. Nearly all of these miss without the direct push too. |
| The intake held the request for 0.2 to 0.5 s | 8 | 710645, 710834 | It pushes only once it hears a majority. The purge then travels at the floor. |
| Intakes have just woken from a freeze | 2 | 710227 (700588) | New purges wait behind all the requests that had queued. |
| The floor is 120 to 149 ms | 5 | 710068, 710215, 710616 | Jitter, or one repair, is too much. 710807 judges only 20 purges, and 710158 also follows a freeze. |
| A delay of 250 to 900 ms | 4 | 710591, 710511, 710402, 710551 | Two have floors of up to 999 and 989 ms, though the second took 3 s. One follows a heal, and one has jitter of 155 ms. |
| A split has just ended | 2 | 710128, 710935 (701093) | In the traced seed, the city's edges were joining afresh when frames reached it. |
| A path's MTU has just fallen | 1 | 710742 (700410) | A large frame is lost until the path has been probed. |
| The direct link was cut, and the way round takes 139 ms | 1 | 710777 | A new parent takes a round trip to ask, and only 107 purges were judged. |
| Most of the fleet froze at once | 1 | 710934 | Not traced. |
| Every intake's clock races | 1 | 710685 | Not traced. |
| A p99.9 of 1,001.6 ms, with no purge recorded as over 1 s | 1 | 710357 | Not explained. |

Two limits showed outside chaos. A route names at most six cities, so a city at the end of a longer chain gets its purges by gossip, at about 260 ms. And a step of delay under 250 ms that comes with loss is taken for a choke.
