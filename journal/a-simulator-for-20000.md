# A simulator for 20,000 servers

**Problem.** The first run of [`large`](the-large-world.md), on 400 servers and with no table, took 241 s of CPU and 5 GiB. In proportion, the whole would need 250 GiB.
A table of a million publishers on each node would add 17 TiB, and one thread would have to run the largest city, which is a tenth of all the work.

## Memory

A heap profile of 100 servers put half of all memory in the history of frames, and a sixth in the readers' gates.

| Change | What it saves at full size, by arithmetic |
|---|---|
| Nodes that take the same entries share one table. The product's code still makes each version, once | All but a few tables |
| The edges that boot with the world are handed the signed table. Those that restart fetch it | 300 million datagrams of warm-up |
| The history is kept in pages of 32 frames, and edges share a full page once they have compared it | About 14 MB an edge after 20 s. Real nodes also find a frame with no search, which had been 5% of the profile |
| The meter counts a frame once no request that could be in it is open, where it used to wait 2.1 s | About 0.3 MB an edge |

Shortening the simulated history would have saved as much with no change to the product. But repair and catch-up would then not be the real ones.

## Time

A city of over 160 servers is cut into shards, which run 0.15 ms apart, the delay inside a city. The first keeps the city's wide-area queues. The hop to it is taken out of a datagram's time in transit, so it costs none.
Giving each shard a link of its own would be simpler, but an intake's city fills half of its link in a burst.
A test shows that a cut city replays exactly on any number of threads, and fares as a whole one does.

I had expected a few hot spots. There are none: no function has over 5% of the profile outside a burst, and the simulator's own code has about an eighth. The rest is the product's, probably run on cold caches, since a leaf wakes 2,300 times a second at this load and thousands of other nodes run in between.
So a server costs 30 to 40 ms for each second of load, and only fewer wake-ups or fewer frames will change that.

Threads now take first the shard with the most steps left in its round. On 2,500 servers and eight threads that took a run from 24 s to 18, in one run each.

## What a run takes

Single runs of a test build, on 32 cores that other work kept at a load of 30 to 50.

| `larkspur sim large` with | Threads | Time | CPU | Memory |
|---|---|---|---|---|
| `--servers 400 --settle 2`, before, with no table | 4 | 82 s | 241 s | 5.0 GiB |
| `--servers 600 --settle 2` | 8 | 149 s | 467 s | 2.5 GiB |
| `--seconds 1 --rate 50000 --settle 0` | 16 | 160 s | 1,247 s | 13.8 GiB |
| `--seconds 1 --settle 0` | 28 | 271 s | 2,278 s | 25.0 GiB |

About two minutes of each full-size run were the warm-up, which has since been [lengthened](the-large-world.md#a-false-alarm-at-full-size).
The whole 20 s have not been run at full size. They should take five or six hours of CPU, and their memory is not known.
