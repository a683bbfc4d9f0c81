# A new or returning node took a replaced packet key for 2 s

**Found by** the model that wrote the page on security, as a limit.

**Seen.** Long after a revocation, a node that started with the earlier key went on accepting it for 2 s after it was given the present one.

**Cause.** Every change of key had the same overlap, whether or not the rest of the network still needed it.

**Fix.** In part. An intake now names every key that it accepts, and a node that has none of them drops its own at once.

**Second fix.** A model reviewer saw that `node enrol` always wrote the network's *first* packet key. So after any revocation, a new edge in a split heard the revoked edges and no others.
It now writes the key that follows from the publishers file. If that file is behind or ahead of the network, the edge asks an intake, as before.
The memory file was tied to the first packet key, so an edge that was enrolled again would have lost it. It now names the intakes' public key too.

**Still open.** A node that missed a revocation takes its old key until an intake answers: one that was down, was enrolled earlier, or ran on while cut off. No lease can come that way, so it serves nothing unchecked.
This entry used to say that no fix is possible, since a new edge cannot tell a revoked neighbour from an honest one and "must join". The first half is true, but it need not join.
A starting edge could open no datagram until an intake has answered. That was not built, since an edge that starts in a split would then [lose its cache at the heal](start-in-a-split-lost-the-cache.md).
Nor would it help a running edge that is cut off, which could only stop hearing its own city in every split.

**Tests.** `an_edge_that_is_enrolled_after_a_revocation_starts_with_the_present_packet_key`, `an_edge_that_is_enrolled_again_with_a_later_packet_key_keeps_its_memory`,
`a_node_that_is_told_late_keeps_its_old_key_only_if_the_intake_still_does`, and `an_edge_that_missed_a_revocation_hears_the_revoked_one_until_it_has_reached_an_intake`, which shows [the assumption](../restores.md#a-node-that-has-missed-a-revoked-edge) that is left.
