# A sweep skipped a fork's hard purge that the logs still held

**Found by** a model tester of forks, as what remained after [the first attempt](checking-copies-in-place-of-emptying.md) was undone.

**How it showed.** A restarted server was ahead of a forked stream whose intake was silent. It swept and jumped to the intakes' newest frame, past a hard purge of the new branch. With an unchanged `ETag`, the old page stayed.

**Cause.** The server cannot tell a stream that has lost its last frames from one that has forked, and took it for the former. Two other places made the same guess: a new epoch that goes on from a frame whose link the server lacks, and the same with a sweep in that epoch's first frame.

**Fix.** All three now leave the junction unchecked, so the server takes no lease and begins again as a new process.

- If the junction lies before its landmark, it sweeps and reads that whole stream again. It skips only frames that no log holds, up to that junction.
- Otherwise it reads on from its landmark, whose link it knows. That needs no sweep.
- With no landmark, which lasts until its second lease, it empties its cache.

A first version also took the table afresh, as after a fork. The scripted tests passed, but a real agent then fetched 20 of 20 copies in full, since a new table ends every copy. It now keeps its table.

**Cost.** The first case needs intakes that have lost saved frames. The server is then unconfirmed while it reads up to a day of that stream, and the old purges drop later copies of their keys again. Other bodies are kept.

**What is left.** If an intake returns with a longer branch of the same epoch, the intakes go on from that one. Servers that followed it find every link true, and get only a sweep for the other branch's purges.
The fix above was run against that case and does not help. The intakes would have to send those purges again, which was not built.

A sweep also stands in for a hard purge that only lost or missing intakes hold, and an unchanged `ETag` then keeps the old page. Sending no validator after a sweep [was tried](etag-defeats-a-missed-hard-purge.md), and cost every body.

**Tests.** `no_sweep_stands_in_for_a_forks_purge_that_the_logs_hold` fails without the fix. `so_it_does_if_the_logs_no_longer_reach_back_to_the_streams_beginning` shows that bodies are kept. Both remainders have expected failures.

**Later.** Sweeps now drop bodies, so the stream is no longer read again, and both remainders are closed: [hard-purges-stay-hard](../hard-purges-stay-hard.md).
