# New keys put a drained server back in service

**Seen.** A model tester of operators' tools gave a drained edge keys under a new name, and its `/readyz` passed within a second.

**Cause.** Drains go by name, and a name that no intake had heard could not be drained.

**Fix.** A drained server keeps its old keys until the new name is drained too, and its status says so. `node drain --unlisted` takes such a name.
A drain that the server carried over by itself would have been missing from the intakes' lists, and would have ended at its next restart.

**What is left.** A server that starts under a new name is a new server. One that is unconfirmed takes the name at once, since its old keys may be why.

**Test.** `a_drained_server_takes_a_new_name_only_once_that_is_drained_too`.
