# A network of one intake acknowledged on one disk, unasked

**Found by** a model tester of the operator's tools.

**Seen.** `init` made such a network, and `intakes remove` shrank three to one, with no word.

**Cause.** One is a majority of one.

**Fix.** It takes `one_disk_trial = true`, or `init --one-disk-trial`. Without that `init`, `check` and the intake refuse a list of one, `intakes remove` refuses to leave one, and an intake that finds itself the only voter acknowledges nothing and stops. The scripts that showed other bugs on one intake were run again with that option added to their set-up.

**Cost.** A network of one needs the setting before its upgrade.

**Test.** `no_reply_rests_on_one_disk_unless_that_was_asked_for`.
