# Eras that came late or never

Model testers of the core found three ways in which a majority went on refusing purges.

| What happened | Cause | Fix |
|---|---|---|
| An intake that had missed a replacement kept the others from founding an era | It heard the new machine before it had the roster that names it, and its doubt spread | A report has its sender's roster's version, and a starting intake's is ignored until that roster is known |
| Two intakes drew at once, and the wait doubled | Each counted its turn from its own start | An intake also keeps a second clear of the turns of those below it |
| A survivor that had missed a second era never recovered with two empty replacements | It had strayed, so all could not recover, and empty disks found no era | When every voter answers they may found one |

The model checker has the first rule and the last. It lets any intake draw at any time, and has no clock for the second.

**Cost.** Two bytes or so in a report.

**Tests.** `an_intake_that_missed_a_recorded_replacement_founds_an_era_with_it`, `two_intakes_do_not_draw_at_once_whenever_the_first_starts` and `a_survivor_that_missed_a_second_era_goes_on_with_two_empty_replacements`.
