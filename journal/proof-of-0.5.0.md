# The proof of 0.5.0

Earlier releases ended with their last changes untried, and with figures from several commits. This time the product's behaviour is frozen first, and everything is measured afterwards.

## Questions for many machines

One machine of 32 cores holds about 160 real servers. There half of all servers are feeders, no city has a second level, and no datagram meets a real link. The simulator holds the whole fleet, but it missed both the stall of 0.4.0's catch-up and the rise in an intake's CPU.
The push has been replaced since 4,000 real servers last ran `lossy`, `burst` or `peak-failure`. So these are open:

1. Does every one of the brief's 4,000 servers keep every promise in `lossy`, `burst` and `peak-failure`? Only the full fleet has cities of 150, with relays behind their feeders. 200 four-core machines are the fewest that have held it.
2. Does `long-split` end within 15 s on that fleet, twice, with fresh seeds? It did at 7d01a60d, but [a later run of 1,000](catch-up-on-many-machines.md#with-less-of-the-core) took 16.7 s.
3. Does the large world do on real processes what the simulator says? About 1,400 servers is the least that gives 330 sites their uneven sizes, and the simulator's runs of that size can stand beside it. It needs no more machines than the first question. 20,000 are tried only if it holds.
4. Added when the first `long-split` had taken 18.8 s, so that a second could not mend the answer: is the bulk thread's niceness the cause? It was 3 in the runs of 11.8 and 12.6 s, and is now 5. The push and the machines differ too, so only the same build on the same machines, with that one constant changed, can say. A second seed follows only if it ends within 15 s.
