# A late rule brought back a purged page in Traffic Server

**Found by** a model tester of Traffic Server.

**Seen.** `set-config` lines that ran at the origin's reply allowed stale pages, and every reader got a hard-purged one while the origin failed.

**Cause.** The plugin overrode those settings once, at the lookup. A twin: a script that turned an error into 304 renewed a soft-purged copy.

**Fix.** The settings are overridden again after every rule for the reply, and [the delivery is judged](traffic-server-fell-back-on-a-page-purged-in-mid-fetch.md) whatever they say. Only a 304 that came as one renews a refused copy.

**Cost.** None.

**Test.** `test_no_late_rule_brings_back_a_purged_copy` and `test_a_script_that_makes_a_304_of_an_error_renews_no_purged_copy`.
