# The large world

**Problem.** The brief's world is met within 5 ms of light, so it no longer tells designs apart. Its cities are alike, and its pooled figures hide a site of two servers entirely.
[`large`](../lab/scenario/README.md#the-large-world) is the world that can. These choices were made by argument, and only the chosen side was built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How does it shrink? | Sites and their mean size both go with the square root of the servers. Half stay small | Dividing every site in proportion empties the small ones, which are the point. Keeping all 330 leaves no large one. `--cities` gives either extreme |
| What is a thin link? | A property of the site | As a `bandwidth` fault it would be absent in the warm-up and the catch-up, the checker would count the site as strained and excuse more, and each datagram would be tested against 42 faults |
| What is bursty loss? | The same 10%, in spells, on each of the site's paths | Spells on top of 10% put the site outside the promise, so it would never be judged |
| Which floor is a server's own? | The p95 of the fastest paths under the faults, over the very purges that it is judged on | The floor with no faults would fail every design after a cable cut |
| What of a purge whose path takes over 150 ms? | It counts, since the limit follows the floor | Other scenarios leave it out, and still do. Doing both would excuse it twice |
| How often does a server fail? | Exactly 1% a minute, rounded up, with the four kinds in turn | A Poisson draw often gives a small run no fault at all |

A spell belongs to a pair of sites, so a second path gets round it. A real access link that loses everything at once is harsher.

**One mistake.** A server that left in the first second had only purges that were due before its fault. Their floors were not counted, so its floor read as zero, and its whole site looked 150 ms late.

**`--seconds` is not free.** It squeezes the cable cut and both deploy waves into the shorter run, so they weigh more in each server's p95.

## What it showed at once

One seed each, simulated, 20 s.

| | 400 servers, 47 sites, 40ee19dc | 600 servers, 57 sites, c0fc4c82 |
|---|---|---|
| Pooled p95 over the floor | 15 ms | 18 ms |
| The worst site over its own | 512 ms, behind the cut | 94 ms |
| Servers that miss; that lose their lease | 13; 3 | 4; 2 |
| Wide-area bytes for each purge and city: usual; burst | 52; 30 | 62; 49 |
| The intakes' busiest thread | 53% | 47% |

In both, a site on 25 to 29 Mbit/s fell about 10 s behind in a burst of 4 s. The burst alone is 32 Mbit/s, so some of that is physics.

## A false alarm at full size

In one second of load on 20,000 servers, every server missed, with a pooled p95 of 462 ms. I suspected the probing of new paths, since a third of the bytes were fragments and probes.
Three runs of 1,400 servers at all 330 sites, with no cut or waves, pointed elsewhere.

| The edges boot | The load begins | Servers that miss | The intakes' busiest thread |
|---|---|---|---|
| After the table is made | 3 to 4 s after they are confirmed | 226 | Saturated |
| With the intakes, and there is no table | The same, and it lasts 3 s | 16 | 86% |
| After the table is made | 7 s later | 18 | 50% |

So routes among 330 sites had not settled. The warm-up now allows 30 ms for each city, which changes nothing up to 100 cities.
That is fair to a network that has run for months, but it is a real limit of one that boots all at once under load. The full size has not been run since.
