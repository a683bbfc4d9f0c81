# A refused file of another network revoked an edge

**Found by** a model tester of restores. Staging's publishers file was put on a production intake. It was refused, but production's `paris-1` was revoked for good.

**Cause.** A regression from [applying a refused file's revocations](master-copy-at-alternating-intakes.md). A token's hash is unique to a network, but an edge's name is not.

**Fix.** A refused file revokes only tokens.

**Cost.** A `revoked_edge` line in a refused file waits until the file is mended, as in 0.3.0. The refusal is reported.

**Test.** `a_refused_file_of_another_network_revokes_no_edge`.
