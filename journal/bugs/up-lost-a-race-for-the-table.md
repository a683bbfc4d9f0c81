# `larkspur up` could fail to restart a cluster

**Found** by the test of changing intakes, once in a full run. `up` on an earlier run's folder ended with "another change came
first".

**Cause.** It reads the table and then replaces that very version, and another version came in between. Which change that was, the
logs no longer showed. An intake that takes up its file at the start would do it.

**Fix.** If the version has moved, it reads the table again and repeats.

**Cost.** None.

**Test.** Only `no_purge_is_lost_no_receipt_is_false_and_no_cache_is_emptied`, when it meets the race.
