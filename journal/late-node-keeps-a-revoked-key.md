# A new or returning node took a replaced packet key for 2 s

**Found by** the model that wrote the page on security, as a limit.

**Seen.** Long after a revocation, a node that started with the earlier key went on accepting it for 2 s after it was given the present one.

**Cause.** Every change of key had the same overlap, whether or not the rest of the network still needed it.

**Fix.** In part. An intake now names every key that it accepts, and a node that has none of them drops its own at once.

Until that answer the node still takes its old key, and that cannot be mended while an edge may start in a split. Take a new edge that reaches one neighbour and no intake.
In one history nothing was ever revoked, and the neighbour is honest. In the other the neighbour has been revoked, and sends the same bytes, for which it has every key.
The new edge's files and input are the same in both. It must join in the first, so it hears the neighbour in the second. A key in its file from the day of its enrolment would only move the question to the next revocation.
No lease can come that way, so it serves nothing unchecked meanwhile.

**Test.** `a_node_that_is_told_late_keeps_its_old_key_only_if_the_intake_still_does`, and `known_issue_a_new_edge_takes_a_replaced_packet_key_until_it_has_reached_an_intake`.
