# New keys put a drained server back in service

**Seen.** A model tester of operators' tools gave a drained edge keys under a new name, and its `/readyz` passed within a second.

**Cause.** Drains go by name, and a name that no intake had heard could not be drained.

**Fix.** A drained server keeps its old keys until the new name is drained too, and its status says so. `node drain --unlisted` takes such a name.
A drain that the server carried over by itself would have been missing from the intakes' lists, and would have ended at its next restart.

**What is left.** A server that starts under a new name is a new server. One that is unconfirmed takes the name at once, since its old keys may be why.

**Tried for a restart.** The server kept its last drained name in its data folder, and stayed drained while the table drained that name. After a restart as `paris-2` its health check said `draining`.
But the intakes listed it as serving, and `node undrain paris-2` said "in force everywhere" while the check went on failing. Only `node undrain paris-1` ended it. That false report is worse than the bug, so it was not kept.

**Tests.** `a_drained_server_takes_a_new_name_only_once_that_is_drained_too`, and `known_issue_a_restart_under_a_new_name_ends_a_drain`.
