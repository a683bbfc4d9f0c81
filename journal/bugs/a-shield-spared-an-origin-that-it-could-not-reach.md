# A shield spared an origin that it could not reach

**Found by** a model tester of the built-in edge.

**How it showed.** The shield's packets to an idle origin were dropped, and its children answered every miss with 503.

**Cause.** Connections that never opened counted as the origin's silence, and the shield labelled its refusals as the origin's own.

**Fix.** After a second of attempts with no connection and no reply, the shield's refusals have no label, so children ask the origin.

**Cost.** An origin that is too busy to accept any connection for a second gets the children's requests too, as one that refuses connections always did.

**Test.** `children_ask_the_origin_if_their_shields_connections_to_it_never_open` in `crates/proxy/tests/proxy/tiers.rs`.
