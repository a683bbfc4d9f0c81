# A hung origin of many publishers got others' hits refused

**Found by** a model tester of the guards.

**How it showed.** Twelve publishers' uploads waited for one origin, and another publisher's hits got 503.

**Cause.** Waiting readers of k publishers could hold k/(k+1) of the readers' memory, and new requests are refused at seven eighths.

**Fix.** They share five eighths. A publisher may hold four times what it leaves free of that, so one alone still gets half of the whole.

At first they shared three quarters. The tester's script then still saw 4 or 5 of 20 hits refused, probably because refused readers' connections took the eighth that was left. It now saw none in three runs.

**Cost.** Each further publisher's share is smaller: a tenth for the second, not a quarter.

**Test.** `a_hung_origin_of_many_publishers_leaves_room_for_anothers_hits` in `crates/proxy/tests/proxy/crowds.rs`.
