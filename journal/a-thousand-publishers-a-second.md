# A thousand publishers a second

**Problem.** [The API](operators-api.md) should onboard 1,000 publishers a second, each in force within a second, also as single requests at several intakes and with a million in the table.
A version takes two or three round trips to a majority, so there are about three a second. Each must hold over 300 requests.

**The roofline.** One change alone is in force on the last node after about 360 ms. Under load a request also waits for the next proposal, which is half a version on average. So about 500 ms is the best median.
The bytes are small: I estimate 100 a publisher between intakes, and 20 to an edge.

## What was measured

`benchmarks/table/onboard.py` sends single PUTs with a token each, open-loop, unevenly to the seven intakes of `larkspur up`, with the built-in world's delays. Times run until the last node has the change in force.
Each row is one run of 8 s with 24 edges, on a test build, on 32 cores that other work kept at a load of 60 to 90.

| Each row adds | p50 | p95 | What was left |
|---|---|---|---|
| An intake puts all its waiting requests into one change | 10.6 s | 15.4 s | Seven intakes took turns |
| [Offers](changes-made-at-once.md) are carried by the hundred, and by large changes too | 2.5 s | 4.7 s | Whatever was larger than a datagram was fetched: a hint, a request, then the pieces |
| Proposals are pushed in slices | 1.14 s | 1.75 s | Edges fetched at every hop |
| So are changes, to edges | 0.62 s | 1.02 s | |

The second row and the last were then run in turn on a separate machine, with 30 edges and four clusters at once. Its host starved the first pair of runs, in which even purges took 4 s and every time was over 2.8 s. These are the other two, as p50 and p95 in seconds.

| Load | Fetched | In slices, each sent once |
|---|---|---|
| Two requests a second | 0.36, 0.55; 0.34, 0.45 | 0.36, 0.43; 0.38, 0.44 |
| 1,000 single requests a second | 2.2, 4.3; 2.0, 3.2 | 0.52, 0.85; 0.44, 0.62. The worst were 0.99 and 0.92 |
| The same in batches of 500 | 1.3, 2.2; 1.7, 3.3 | 0.48, 0.93; 0.42, 0.74 |
| Single requests at 10% loss | 4.3, 8.3; 3.4, 8.3 | 2.6, 5.8; 2.5, 6.9 |

The reply comes about 0.2 s later, since it waits for the edges' word.

**Loss.** With 40 slices nearly everyone misses one. So a proposal's slices are now sent three times, and an edge's twice by each parent. In the scripted network, a change of 8,000 bytes at 10% loss went from a median of 624 ms to 242,
where one of 200 bytes takes 258. On real processes two runs gave a p50 of 0.86 and 1.9 s, at loads of up to 180. **So the goal is missed under loss.** An erasure code would do better for fewer bytes, and was not tried.

The copies cost something when cores are short. These pairs ran side by side with 16 edges, at a load of over 200, and give p50 and p95 in seconds. Two runs with copies on a machine so busy that purges took seconds gave 6 and 9 s, and half their requests got a 503.

| | Each slice once | With copies |
|---|---|---|
| No loss, twice | 1.4, 2.3; 1.0, 1.7 | 2.9, 6.6; 1.2, 1.9 |
| 10% loss | 3.6, 8.8 | 1.1, 1.7 |

They were kept, since the promises are made at 10% loss.

**A million in the table.** The first run, with 8 edges, gave 3.1 s and 5.6 s, and 80 of 10,000 requests got a 503. I counted the work and did not profile that run. Two things grew with the table:

- Each change was applied to a copy of the table up to three times before it was proposed, to be sure that no node would fail on it. One of those was on the protocol's thread. Each write copies a shard of an index.
  A joined change is now tried on an excerpt that has only the publishers which it could clash with.
- Every node compares each version with the last, and looked up every item of every shard that differed. It now passes over an item that is the same pointer.

Together they gave 0.62 s and 1.00 s, the same as with an empty table. They were not measured apart. Before any run I had split each index into 16,384 shards in two levels, since with 256 a change of 300 publishers copies nearly the whole table.

## Not built

| Option | Why not |
|---|---|
| Hand all requests to one standing proposer | It would end the duels, which cost about a round trip a version. But it needs an election and a hand-over, beside the offers that the simulator already checks |
| Agree on requests, and let each intake plan them afterwards | Edges need the planned result, signed, so it would take a second round |

## What is left

A batch that does not fit a datagram is not offered, so large batches at many intakes at once take turns. The slow rival changes [between far intakes](bugs/changes-slow-between-far-intakes.md) are as they were.
A snapshot is made every 1,024 versions, which is every five minutes at this rate. At a million publishers it will hold up the next version for seconds, and no run was long enough to see that.
