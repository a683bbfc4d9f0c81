# All 20,000 servers, simulated

## The questions

The whole of `large` has not run since the link layer was rebuilt. On 1,400 servers no site has over about 100, and so only the full size can answer:

1. Do sites of 500 to 2,000 servers, with their four levels, keep the promise in the burst?
2. What do 20,000 leases add to an intake's threads?
3. Does the run fit 64 GiB, and how long does it take?

## The first run

`sim large --settle 2 --seed 903`, with a test build of about 25c18b2e, on a virtual AMD EPYC of 32 cores. It took 15 minutes, 22,200 s of CPU and 31 GiB. The first two minutes make the table, on five cores.
The simulator's profile is still flat, with 7% in the largest function, so I made nothing cheaper.

| Ms, with the limit in brackets | Half | 95% | 99.9% | The last server, for the typical purge | Miss | Lose their lease | Bytes a purge and city: usual; burst |
|---|---|---|---|---|---|---|---|
| 71 billion pairs of purge and server | 76 (52) | 128 (109) | 610 (144) | 221 (142) | 462, at 12 sites | 0 | 42; 26 |

No safety check failed. `bounded-cost` did: twelve servers held up to 69 MiB, against a limit of 64. That figure includes the table and any download of it.

**Why the last were last.** About 450 of the 462 sat in or behind one site of 64 servers near Atlanta, on 1 Gbit/s, and were late from the burst's first second. Miami, with 290, was fed through it.
Their late purges waited about 400 ms for a frame that was missing, 24 in a link's queue and 2 for the processor. The busiest sender reached 954 Mbit/s, and machines' own queues dropped 22,000 datagrams.
That would fit a feeder whose own interface is filled by its city and by other cities together, since repairs inside a city pass no pacer. I did not confirm it. The other misses were on thin links, or in spells of loss.

An intake's thread reached 97%, but [a hash was priced far too high](counted-work.md#measured-again-after-the-speed-work) then. Washington took in 6,200 batches of asks a second, with 126,000 short asks and 2,900 full ones.

## The second questions

4. With the later changes to stubs and pacers, and with hashes at their own price, do that site and the intakes' threads still miss?
5. Do three fresh seeds of 1,400 servers miss? One of them cuts the Atlantic in the burst.

## The second runs

642d25a0 with a release build, once each, with `--settle 2 --probe`, side by side on another such machine. The whole world took 13 minutes, 16,400 s of CPU and 32 GiB. Each of the others took 1,700 s and 11 GiB.
No safety check failed. `never-lost` was not judged, since the runs settled for only 2 s.

| Ms, with the limit in brackets | Half | 95% | 99.9% | The last server, for the typical purge | Miss | Lose their lease | Bytes a purge and city: usual; burst | An intake's busiest thread |
|---|---|---|---|---|---|---|---|---|
| 20,000, seed 903 | 73 (52) | 129 (109) | 175 (144) | 198 (142) | 4 | 2 | 41; 26 | 68% |
| 1,400, seed 1001, which cuts Europe from Africa | 74 (54) | 130 (115) | 2,534 (144) | 191 (142) | 0 | 1 | 40; 23 | 54% |
| Seed 1002, which cuts Asia from Europe | 75 (55) | 132 (118) | 2,470 (145) | 183 (142) | 17 | 0 | 40; 24 | 50% |
| Seed 1008, which cuts the Atlantic in the burst | 85 (56) | 133 (119) | 3,066 (144) | 209 (142) | 16 | 1 | 40; 27 | 51% |

So no run meets the whole goal. Seeds 1001 and 1002 were simply the first fresh ones, and 1008 the first that cut the Atlantic early in the burst.

**Why the last were last.**

- On 20,000, the four were at Perth and near Auckland, on 27 and 37 Mbit/s, with hardly any time to spare. Their late purges waited 16 ms in the link's queue, 15 on detours and 13 for pulls.
- In seed 1002 all were in Australia, and fifteen on ample links. Their late purges waited 23 ms for pulls, much of it at one small site on the way, and 9 on detours.
- In seed 1008 they were at twelve sites, and waited 165 ms for pulls. The worst were thin ones in Europe, whose feeders pulled from one city after another.

**What is not shown.**

- The site near Atlanta no longer missed, but I do not know that its cause is gone. Any change shifts the routes, and one server's own link still carried 973 Mbit/s.
- The intakes' fall from 84 to 100% is mostly the new prices, which follow the earlier speed work. [The changes made here](intake-turns.md#in-the-large-worlds-burst) gained about a tenth on real processes. 1,400 real servers gave up to 54% too.
- `bounded-cost` failed again on 20,000, with nine servers at up to 68 MiB. On 1,400, whose table is far smaller, the most was 48. I suspect a download of the table, and did not check.
- Receipts took 8 s at the median on 20,000, and over a twentieth were open at the end. A server fails there three times a second, and a dead one delays receipts by up to 10 s.
