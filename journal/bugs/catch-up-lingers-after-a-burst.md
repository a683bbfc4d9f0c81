# Catch-up lingered on a confirmed edge

**Found** by a model tester of splits, in two of six runs on a busy machine.

**How it showed.** Two cities 90 ms away caught up through 20 Mbit/s, at up to 40,000 purges a second and 10% loss. They stayed in catch-up for 19 s and over 25 s
after they were confirmed. Meanwhile 9% and 13% of purges missed 150 ms.

**Cause.** [The push gave way](catch-up-shared-its-link-with-copies.md) until catch-up ended, and that needed a moment with no gap. But a push without copies loses a tenth of its frames, and
their repair was slowed too, so such a moment came only by luck.

**Fix.** The push has its copies back once the node has reached a goal that was not far when it was set. The first goal does not count, since a long gap may have opened while that was read.

Scripted, with four edges 90 ms away, 40,000 purges a second and 10% loss. Each cell is the share of purges over 150 ms in each second, from 8 to 20 s after the heal.

| Link | Before | After |
|---|---|---|
| 30 Mbit/s, three seeds | Up to 1%; 9% falling to 1%; 8 to 11% | Up to 1% in each |
| 20 Mbit/s | 8 to 11% | 1 to 6%, and up to 2% and 8% in two more seeds |
| 20 Mbit/s with 500 ms of queue | 8 to 27% | 6 to 27% |

**What remains.** 20 Mbit/s is too little for every copy to four feeders, so the link is then found thin for its own sake: see [a burst over thin city links](a-burst-over-thin-city-links.md).
While the backlog is being read, a tenth to a fifth of fresh purges still miss 150 ms.

**Test.** `the_push_has_its_copies_back_once_the_backlog_of_a_lossy_burst_is_read`, in `crates/protocol/tests/scripted`.
