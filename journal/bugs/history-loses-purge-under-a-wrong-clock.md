# A wall clock that was wrong by more than the retention deleted history

**Found by** a model tester of the core.

**Seen.** One intake's clock was 30 days behind for 3 s. A purge that it took was then in no history, and every search said `complete`. An intake that started 30 days ahead deleted its rows.

**Cause.** Records were dated by one wall clock, and expired by another, with no check of either.

**Fix.** Intakes tell each other their clocks with their holdings. A record is dated by the median if the intake's own clock is over an hour from that. Rows expire by the earlier of the own clock and the lower median.
Until a starting intake has heard another, for up to 10 minutes, it goes by the latest date in its copies of the others' rows.

**Cost.** A few bytes in a message that no release has. Searches can list expired purges in the moments after a start.

**Assumed.** A wrong clock that no majority outvotes still misdates a record, which is lost unnoticed if it is further behind than the retention. That is with one or two intakes, or before a starting intake has heard two others.
A lone intake that starts ahead still deletes its rows, as does one that hears no other for 10 minutes. A run that starts on a wrong clock keeps that date as its name.
Never dating a record before the last was weighed and left: a clock that steps back looks the same as a fast one that is put right, and one leap ahead would then misdate a month of purges. Taking the later of two clocks has the same flaw.

**Tests.** `a_purge_is_dated_by_the_other_intakes_if_the_wall_clock_is_a_month_behind_theirs`, and those in `crates/history/src/clock.rs`. `a_wall_clock_that_no_majority_outvotes_…` shows what happens beyond the assumption.
