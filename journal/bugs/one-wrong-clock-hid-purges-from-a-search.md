# One wrong wall clock hid purges from a search

**Found by** a model tester of the history.

**Seen.** One of five intakes was half an hour slow. A search of the last ten minutes lacked its purge, and said `complete`. With a fast clock, its heartbeats were complete until the future.

**Cause.** An intake kept its own clock unless that was an hour from the median.

**Fix.** The tolerance is the 5 s that tokens use. If the clocks in reach leave a later time open, as a tie does, the intake stores that span as a gap of `/clocks`, and searches that touch it are not complete.
The gap is cut back once a majority shows that its end has not come, so a fast peer does not spoil the searches of a month.

Dating by the latest clock in a tie would hide nothing, but a sound intake beside a fast one would then misdate all its records.

**Cost.** An intake of 0.6.0 that merges such a gap words it as records dropped for lack of room.

**Left.** The date itself can be wrong in a tie, which is a known issue.

**Test.** `crates/history/tests/history/dates.rs`, and `one_wrong_wall_clock_neither_dates_a_record_nor_expires_any`.
