# A busy node is not a broken one

## The problem

When processor time ran short, roles and routes moved, and each move was more work. The logs of a real `burst` on 4,000 servers that collapsed show how.

| Event | In about 30 s | Cause |
|---|---|---|
| A server gives its head up, and asks the intakes for another | 1,021 | Its own machine's tunnel or socket dropped the answers |
| A head is outranked | 466 | The intakes made such a server head. Its machine followed it, and its later term deposed the sound head |
| A head hands over | 313 | Its lag was compared with that of servers on the same cores |
| A member is sent to another head | 11,338 | Each new head builds a new tree |
| A link changes its capacity | 262 and more | A full socket delays and drops frames, as a full link does |
| A feeder takes a faster route | 10 to 18 a second, each | Round trips included the waits in both ends' sockets |

Every detector counted unanswered asks, which excuses a stall of the asker. It does not excuse a queue: the asker's timers run, and its answers lie unread.

## The design

The kernel stamps each datagram, so a node knows how long it waited. That one measurement feeds every rule.

| Rule | Instead of |
|---|---|
| An ask counts as a try only when the answer to the last could have been read | Ten tries at fixed intervals |
| An answer says how long its ask waited, and round trips leave out both waits, as QUIC's do | The least of a few whole round trips |
| A node that is behind keeps its parents, measures no link, and looks for no dry stream | |
| A feeder tells its children its mean lag, and they count it against its offer | Waiting for three slow answers |
| A machine lags as much as its slowest server. Only a prompt machine relieves another | Each server by itself, and any that was less slow |
| A head that other machines follow outranks one that only its own does. A server that is still fed does not offer itself as head | Any one member was enough |

The lag is kept out of a route's cost. There it would add up along the route, make every site seem urgent, shorten all spacings and send everyone to the intake.

## What it gained

The rules were built together, and **their gains alone were not measured.** The scripts in `city/crowded.rs` and `routes.rs` each show one.
Both rows have one run each of `starved-fifth`, on 400 simulated servers with seed 1. The later build also signs each frame once at an intake, and pulls less when it is behind.

| | Miss `fast` | Of them on sound machines | `accepts` | Intake's thread | Bytes between cities while starved |
|---|---|---|---|---|---|
| Before | 111 | Dozens, by their cities | Fails for 26% | 106% | 149 |
| After | 36 | None, by their cities and numbers | Holds | 62% | 79 |

## Wrong guesses

The next real runs did not collapse in a burst, but `long-split` still had 2,787 changes of role.

- **That a head which asks for a place has stepped down.** Its successor's older asks were still on their way, and handed the place back, up to ten times a second. A head now ignores them for a second.
- **That a new head can choose at once.** It chose a feeder among the first few to ask, and another 80 ms later. It now waits half a second.
- **That a lag either counts or does not.** Half of the machines wandered round the limit of 4 ms, and each crossing moved routes by a step of 20 ms. The handicap now starts from zero, and half of it is forgiven a present parent.
- **That an intake is a parent like any other.** Children left a lagging intake for each other, though every route of its stream begins there.
- **That the best third of a city's servers shows what is usual.** With 20 servers on one machine and three on another, it is the crowded one. It now goes by machines.

With those five and the other savings of CPU, `burst` on 600 simulated servers with 1.5 cores for 20 had no miss and 68 changes of role. It had had 600 and 397 with the same seed.
They had not yet run on real machines. In the real `lossy`, whole sound machines missed. That was mostly the Tokyo stream in far cities, and a hypervisor took 38% of that intake's time.

## Left

- With one core for 20 servers, that `burst` still has 64 misses, on four cities' full machines. `peak-failure` with 1.5 has 18, all in Singapore, which has one machine.
- Roles follow a server's wait, and not its speed. So they move only once a queue stands. In `burst` on 600 simulated servers with 1.5 cores for 20, an earlier build left London's head on its crowded machine for 2.3 s.
- A head that is swamped reads old reports, and nobody deposes it while it pushes. If its deputy is swamped too, sound servers depend on pulls.
- A new head still builds a new tree.

# Back-pressure

Heads reported any queue alike, and the intakes halved their rate down to 50,000 a second, which is half of the large world's usual load. A node's work follows frames far more than purges, so that cut helped little.

An intake now remembers the *healthy* rate, the most that was lately carried for a second with no queue. Heads say whether they are behind. If one in eight of those that report is, no cut goes below that rate.
A full link may cut deeper, but the estimate is back within a second of the queue's end. A queue that then returns at once lowers the healthy rate. Other intakes' load never costs one its own healthy rate, up to 50,000 a second.

The lab's publishers go to every other intake after a 429, which the manual does not advise and the command does not do. "Let the lab's publishers try no other intake after a 429" had them give such a request up.
The next commit to the lab took that out again, since it changes the workload that judges the system. `overload` and `flood` passed with either kind.
A flood that stays at one intake fills that intake's link in its first second. On 150 Mbit/s the median was 35 ms over the floor, against 24, and p95 658 ms against 276. From the third second on it was about 5 over.

## Large requests on very thin links

One publisher floods three intakes with requests of 5,000 purges, and every city has 20 Mbit/s. These are single simulated runs on 16 servers, with the old publishers.

| Change | Purges saved, thousands | Servers that lose their lease |
|---|---|---|
| None, with more offered | 146 | 16 |
| None, with requests of 200 | 186 | 16 |
| A ceiling of 27,000 a second from the measured links, and a publisher is heavy after 5,000 | 206 | 16 |
| And frames leave at 50,000 a second | 358 | 8 |
| And at 27,000 | 499 | 0 |
| That pace, with no ceiling below 50,000 | 250 | 14 |

So such a fleet cannot carry the least capacity, and a lump must be paced as well as paid for. The pace applies only below that capacity. At 150 Mbit/s it kept a standing queue in the intake, and raised the median by over 20 ms.

On 150 Mbit/s the ceiling alone took the median over the floor from 19.8 and 27.3 ms to 19.2 and 17.0, on two seeds, and to 15.4 and 18.0 on two more. It admits about 18% fewer purges.

**On real processes none of that helped.** Their link emulator works in steps of a millisecond, so the intakes seldom found their links thin. Records also leave for their witnesses at up to 350 Mbit/s, which the simulator does not model.
I had spent three builds on rates before I tried the flood on one connection, which needed no build. It harmed almost nobody. So a publisher's large requests now take turns, as TCP's segments do, and rest after a slow save.

Five real intakes each got requests of 10,000 tags on 16 connections, on a busy machine. The first three rows lasted 15 s, and the others 30 s.

| | Another publisher's purges that fail | Reads that are not hits | The flood's keys a second |
|---|---|---|---|
| No change | 599 of 832 | 252 of 488 | 10,000 |
| The ceiling and the pace | 621 of 836 | 273 of 483 | 8,000 |
| Those, and one connection to each intake | 0 of 931 | 29 of 462 | 67,000 |
| **Those, and turns with a rest,** two runs | 0 of 1,679 and 1,683 | 0 | 52,000 and 56,000 |

Turns were not run without the ceiling. They cost a publisher who sends several large requests at once a round trip for each, on any link. Many publishers who flood together each have their own turns, and that was not tried.
The simulator has no turns.
