# A revoked shield still fed its children

**Found by** a model tester of the guards.

**How it showed.** A server with no key, at a revoked shield's address, gave all four kinds of child an old page after `done`.

**Cause.** A label only repeated the demand's signature.

**Fix.** A label is signed with the demand's key, over the demand's signature and all of its own words.

That left the machine a second way: to pass the demand to any honest built-in edge, and put that edge's label on a false reply. So a label now also signs the local address of the shield's connection, and each kind of child compares that with the far end of its own socket. A shield behind a forwarder lists the forwarder's address in `called_at`.

**Not chosen.** A signature over the body needs each module to hold a reply back until it ends. A demand that names its shield needs each child's config to give every shield's node name, and nginx and Varnish pick the shield after the demand is made.

**Balancers and Unix sockets.** Shields behind one balancer could still borrow each other's labels, and a child on a Unix socket had no address to compare. A child sees the same bytes whichever shield the balancer chose, so the honest shields now decide. Each address in `called_at` names its servers, and is in no label once one of them is revoked. A shield must be in its own list, so a misspelt name shows at once. A Unix socket's address is its path.

**The lists failed open.** A server that was added to a balancer and not to the other shields' lists could still borrow from them. So the lists are gone, and any revocation suspends every address until the config has a checksum of the revoked servers. An operator's word in the table would spare the shields' restart, but needs a new item, an API and a command, and mending a list took a restart too. The cost is that step after each revocation, where only a shield's needed it. The test's second and fourth cases were trusted before; they were not run on the old code, whose setting has another form.

**What remains.** A child that was cut off during the revocation keeps the old key until it reaches an intake. The model checker has no rule for labels.

**Cost.** The tiers' format is now 5. A child and a shield on different sides of that change pass each other over, so the origin is asked. So is it when a forwarder's address is not listed, or leads to a revoked server. A label is about 22 bytes longer.

**Tests.** `no_part_of_a_demand_is_a_label_and_no_label_can_be_altered` and `a_label_counts_only_from_an_address_of_the_shield_that_made_it` in `crates/tier/tests/demands.rs`; `a_machine_at_a_shields_address_cannot_borrow_another_edges_label` in `crates/proxy/tests/proxy/child.rs`; `test_a_label_that_is_borrowed_from_another_edge_is_not_believed` in `tests/caches`, for the three caches; `a_balancers_address_is_trusted_only_…` in `child.rs`; `test_a_shield_is_reached_through_a_unix_socket_…` for Varnish and nginx.
