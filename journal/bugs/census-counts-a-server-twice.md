# The census counted a server beside its successor

**Found by** model testers of the operator's tools and of the core.

**Seen.** After an edge got new keys, or was replaced while an intake was paused, its city showed a dead server until `forget`.

**Cause.** A server counts as live for 3 s after its last word, and the census kept the highest count of live ones.

**Fix.** The census counts only servers that have all been heard since the last of them arrived. A server that lives for under about a second is no longer remembered.

**Test.** `an_edge_with_a_new_name_is_not_counted_twice`, `a_woken_intake_does_not_count_a_server_beside_its_replacement` and `a_server_and_its_successor_count_as_one`.
