# A step of the intakes' wall clocks made a hard purge act as a soft one

**Found by** a model tester of the core.

**Seen.** An agent was stopped and missed a hard purge. All intakes restarted, and their wall clocks were put forward by a minute. The agent then dated the purge a minute early, its cache only revalidated the copy, and a wrong 304 kept it.

**Cause.** A stream's clock crosses a restart of all intakes by their wall clocks. A running server has a reading from before the purge as a check on that. A new process has none.

**Fix.** If a frame's epoch had ended, or its intake was silent, when the process first heard of the stream, no clock orders that frame against a copy. It then drops every matching copy from before that moment.
The simulator's audit no longer excuses a purge that a step of a wall clock has softened.

| Option | Verdict |
|---|---|
| Let a stream's clock stand still while all intakes are down | The reading from before the purge is then wrong by the outage, so one error of the server's own clock would soften a purge |
| Keep the last reading in the bookmark | It does not cross a reboot |
| Tell servers how much of a stream's time came from wall clocks | Exact, but a new field in every grant. It is the way to win back the cost |
| **Trust no age across the end of an epoch** | Chosen. It can only make a date later |

**Cost.** If an intake stops while an agent is down, the purges that it took meanwhile also drop the matching copies that the cache fetched after them, up to the agent's return. Those used to be revalidated. The check `no-over-purge` allows that.

**Test.** `a_step_of_every_intakes_wall_clock_softens_no_purge_that_a_stopped_server_has_missed`. It was 59.7 s early before.

## A clock that gains and loses in one split: a failed attempt

A clock can gain a tenth before a purge and lose as much after it. To cover that, I moved each late date on by a ninth of the time to the nearer reading.
Five scripted tests with no fault of that kind then failed. They check that copies fetched after a purge are kept, which is a promise, and one lost bodies from 2.5 s after it. So that was undone.

The server hears the same messages at the same times of its own clock in both histories: true clocks and a purge before the fetch, or such a clock and a purge after it. It must keep the body in the first and drop it in the second.
Such a copy is still checked with the origin, and is [never served stale](a-late-hard-purge-left-a-grace.md). `a_clock_that_gains_and_then_loses_in_one_split_…` bounds the harm.
