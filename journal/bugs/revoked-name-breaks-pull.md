# Revoking an edge named İzmir-1 ended backups

**Found by** a model tester of the operator's tools.

**Seen.** `publisher pull` and `push` failed for good.

**Cause.** The name was checked, and then stored in lower case, which adds a combining dot that the check refuses. Some letters also grow longer.

**Fix.** The file takes every name as it is stored.

**Cost.** None.

**Test.** `every_name_that_can_be_revoked_is_read_back_from_the_file`.
