# Bursts of long URLs got a light publisher's purges refused

**Found by** a model tester of the peak load.

**Seen.** With no fault, five publishers each sent 40,000 URLs of 300 bytes a second. 10 to 14% of another's single purges got 503, and hardly anyone 429.

**Cause.** Admission counted keys, and the witnesses' links carry bytes. The shortest batch always went first, so long ones timed out with everyone's records in them.

**Fix.** [Admission follows the witnesses' backlog](../the-pace-of-witnesses.md#admission), and a batch's time runs from when it can leave.

**Cost.** One more lock and look-up for each request. While the links are full, a light publisher's record waits about 0.2 s.

**Tests.** Those in `admission/backlog.rs`, `a_backlog_gets_the_heaviest_publisher_429`, and `no_record_that_was_admitted_fails_for_the_time_that_the_pace_takes`.
