# Large requests were refused long after a pause

**Found by** a model tester of the peak load.

**Seen.** After an intake's pause of 30 s, a publisher's requests of 2,000 keys or more got 429 for 30 s more.

**Cause.** A slow save kept its part of the publisher's window for as long again, with no limit.

**Fix.** That rest is a second at most.

**Cost.** None was seen. Where links are thin, the frames' backlog now refuses the heaviest publishers too.

**Test.** `a_pause_during_a_save_costs_its_publisher_only_a_second_more`.
