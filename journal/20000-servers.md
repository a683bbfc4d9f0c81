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
