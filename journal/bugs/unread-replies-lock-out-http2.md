# One client's unread replies had every HTTP/2 request refused

**Found by** a model tester of the guards.

**How it showed.** With 21 connections that took their replies a byte at a time, an edge gave all others 503. So did an intake, with 155.

**Cause.** Each stream was charged to one budget until its reply had left, and any byte counted as progress.

**Fix.** `Stalls` records what each address and connection holds in unread replies. When the budget is full, the heaviest connection of the heaviest address is closed, if it outweighs the newcomer by 512 KiB. One that takes under 4 KiB a second gets no such margin. Requests that wait for the server do not count. A server that is too full to accept makes room in the same way. A flood of light connections that keep reading is not covered.

**Failed attempt.** The first version saved the edge, but in some runs the intake stopped accepting for good. The guess that light connections had filled it was wrong, though it led to the rule for slow ones. By the code, an evicted connection's memory counted as room both before and after it was freed, so the budget was overdrawn, and nobody in the backlog could ask for room.

**Cost.** On a full server, a reader with dozens of unread replies can lose its connection. Hits take a shared lock only while memory is short. Their speed was not measured again.

**Test.** `a_connection_whose_unread_replies_fill_the_memory_gives_way_to_another_from_its_address` in `crates/service/tests/node/serving.rs`.
