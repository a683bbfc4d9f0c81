# A stolen server emptied every cache

**Found by** the project's own review of trust. It was a known issue with an expected failure.

**Seen.** A holder of any server's keys, or of a join token, sent made-up frames. Every server applied them and passed them on. A node that had missed the thief's revocation was open to it too.

**Cause.** Only intakes could check a frame at once.

**Fix.** A server applies a frame only with an intake's signature, or a link from a signed or vouched frame. [Signed frames](../signed-frames.md) has the design and the cost.

**Twins.** A stolen feeder could answer in a log's place that the backlog was gone, and a returning server then emptied its cache. That claim is signed now. False chunks could also pass for a fork, and now only signed ones count towards that.

**Limit.** An intake signs a frame before it is saved, so a purge that got 503 can still take effect.

**Tests.** `a_stolen_server_cannot_empty_other_caches_with_false_purges`, `a_forged_frame_with_no_signature_…` and `an_edge_cannot_empty_a_returning_ones_cache_…`. The simulator stops if a server applies a liar's frame.
