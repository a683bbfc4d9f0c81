# A new or returning node took a replaced packet key for 2 s

**Found by** the model that wrote the page on security, as a limit.

**Seen.** Long after a revocation, a node that started with the earlier key went on accepting it for 2 s after it was given the present one.

**Cause.** Every change of key had the same overlap, whether or not the rest of the network still needed it.

**Fix.** In part. An intake now names every key that it accepts, and a node that has none of them drops its own at once.

Until that answer the node still takes its old key. Hearing nobody before then would make every start wait for an intake that knows the table,
and the intakes themselves learn that only by hearing each other under the old key.

**Test.** `a_node_that_is_told_late_keeps_its_old_key_only_if_the_intake_still_does`, and `known_issue_a_new_edge_takes_a_replaced_packet_key_until_it_has_reached_an_intake`.
