# On thin links, one large request got others' purges refused

**Found by** a model tester of the paths between intakes.

**Seen.** On links of 5 Mbit/s, one request of 10,000 URLs with aliases always got 503, and so did 44 of 608 small purges of another publisher.

**Cause.** Its frames took 2.7 s to leave, and each request's 2 s ran from its arrival.

**Fix.** That time runs from when the request's last frame will leave. While over a second of frames waits, the heaviest publishers get 429.

**Not mended.** Small requests still wait behind the large one, for over the promised second. They cannot overtake it, since an ID and the feed need a request's purges to lie together in the stream.

**Cost.** Behind such a backlog, an intake that has lost its majority can take that much longer to say so.

**Tests.** `a_request_that_thin_links_take_seconds_to_carry_gets_nobody_refused`, and `known_issue_small_requests_wait_behind_a_large_one_on_thin_links`.
A simulated flood of 60,000 purges in a second on 6 Mbit/s was tried as the test first. Hardly anything is saved for 3 s there, with or without the fix, which was not traced.
