# A foreign folder replaced the table

A model tester of the core started one intake on a folder that a staging network had left. Within seconds every node had staging's publishers.

**Cause.** A folder was tied only to an index and a number of intakes, and peers took whichever table had the higher version.

**Fix.** A folder has a file `owner`, with a hash of the fingerprint key, and an intake refuses one that differs before it changes anything. A folder with the same secrets but another
[identity](a-restore-used-positions-again.md) is heard by nobody. A folder that no newer release has ever opened has neither, so it is told apart only by a network that has an identity.

**Cost.** One more file.

**Tests.** `a_folder_of_other_secrets_is_refused_unchanged` and `an_intake_that_returns_with_a_folder_from_before_the_restore_changes_nothing`.
