# Who gets the core

**Problem.** With the bulk thread at niceness 3, [catch-up on full cores](catch-up-on-full-cores.md) was twice as fast. But with four returning servers to a core, 1, 37 and 1 of them missed `fast`.
The push had been replaced at the same time, so the cause was not known.

## On one crowded machine

`larkspur bench benchmarks/catch-up/short.toml --servers 142 --settle 2` on `crowded-europe`, with 32 otherwise idle cores and Linux 6.18.
One build, 36f254ae with thin link-time optimisation, took each thread's priority from its environment, and the rows ran in turn. Seeds are 51, 52 and, where there is a third run, 53.

| The bulk thread's niceness | The protocol's thread | Catch-up, s | Servers that miss `fast` | Europe's p95 meanwhile, ms |
|---|---|---|---|---|
| 3 | As any other | 9.9, 7.7 | 2, 1 | 138, 164 |
| **6** | As any other | 11.6, 10.0 | 0, 0 | 102, 87 |
| 7 | As any other | 8.9, 10.3, 11.0 | 0, 0, 0 | 113, 80, 94 |
| 3 | A time slice of 0.1 ms | 8.8, 9.1 | 18, 118 | 173, 209 |
| 3 | Niceness -10 | 9.6, 9.5 | 0, 0 | 103, 132 |
| 3 | Real time, round robin | 14.3, 10.6 | 136, 132, and `accepts` fails | 912, 322 |

The host withheld 22 and 31 core-seconds in the runs of 11.6 and 11.0 s, 13 in that of 14.3, and under 4 in the others.

**So the niceness was the cause.** What counts is the ratio of the two threads' weights.

**Wrong guesses.** I expected a short slice to be free, since Linux lets a waking thread with one take the core at once. It was the second worst. I expected real time to be the best, and it was the worst.
Purges were late outside Europe too, and so were acknowledgements. So I think that it starved the intakes' HTTP and disk threads, which are on a purge's path as well. I did not trace either.

## On small, starved machines

`benchmarks/catch-up/machines.py --cached-keys 1000000`, four rigs side by side, three times. The rigs swapped cores each time. Each cell has the last edge's time and, in brackets, how many of 16 missed `fast`.

| Niceness | Cores 0 to 7 | 8 to 15 | 16 to 23 | 24 to 31 |
|---|---|---|---|---|
| 3 | 15.9 (3) | | 12.5 (0) | 28.0 (3) |
| 5 | 15.3 (0) | 19.9 (0) | | 28.9 (3) |
| **6** | 19.2 (0) | 17.6 (0) | 22.6 (8) | |
| 7 | | 21.8 (0) | 18.6 (0) | 28.6 (3) |

The last eight cores took 28 s whatever ran on them. The earlier entry's row for niceness 0 had that same figure and always the same cores, so it probably measured them, and not the niceness.
On the others, 6 costs about 5 s against 3.

## The first choice

Niceness 6. `fast` is a promise, and so is catch-up in 30 s, and 6 keeps both on the crowded machine. Ten seconds is only a goal.
Raising the protocol's thread did about as well there, but it needs a privilege, so the same binary would behave in two ways.

On [1,000 real servers](catch-up-on-many-machines.md#with-less-of-the-core) the last edge then took 16.7 s, from 12.7, and 18 missed `fast`. So the choice is not settled.

No priority makes cores. What would win the seconds back is less work for each chunk, and for the push.

## Between 3 and 6

The crowded machine again, with thin link-time optimisation and [small savings](catch-up-on-full-cores.md#five-small-savings). Each cell has the catch-up's seconds, the servers that missed `fast`, and Europe's p95 meanwhile in ms.
The first two rows ran in turn on one machine, and the last two on another, with a later build that lacks the two savings that lost.

| Niceness | Seed 61 | 62 | 63 |
|---|---|---|---|
| 3, before the savings | 11.0, **37**, 168 | 9.0, **1**, 124 | 9.6, **132**, 250 |
| 3 | 10.0, **7**, 149 | 8.2, 0, 110 | 7.0, **7**, 162 |
| 4 | 11.1, **76**, 212 | 9.7, **124**, 198 | 12.3, **1**, 125 |
| **5** | 10.0, 0, 120 | Not run | 8.8, 0, 133 |

With seed 61 the host withheld 370, 123 and 22 core-seconds in the first three rows, and under 9 in every other run. That 4 did worse than 3 shows that runs and machines differ by more than one step does. The misses were not traced.

**Niceness 5 is chosen,** as the lowest without a miss, on only two runs. It had not run on real machines by then. A line through their 12.7 s at 3 and 16.7 s at 6 gives about 15 s.

The logs of the 4,000 say why the share matters there. The slowest machine of each run had taken in its one copy after 7 to 9 s, and its six readers then passed that round for 3 to 4 s more, at 96 to 99% busy.
Both had 37 servers, where most had 21, and were about 60% busy before the heal.

Untried: a weight that falls with the number of readers on a host's cores. That is what differs between the two kinds of machine, at 4 against 1.5. A thread cannot lower its niceness again without a privilege, so each catch-up would need a new one.
