# A command took a recovering intake for one that was not running

**Found by** a model tester of the operator's tools.

**Seen.** Beside an empty intake that could not reach the others, `publisher set` exited 0 for a change that was never made.

**Cause.** After 3 s an intake that had never had a table counted as absent, for the sake of a network that is still being set up.

**Fix.** Any intake that answers is running, so the command exits 2 without a majority.

**Cost.** While only some of a new network's intakes run, the commands need `--file-only`.

**Test.** `a_command_beside_an_empty_intake_with_no_majority_changes_nothing`.
