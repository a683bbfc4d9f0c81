# A revoked shield still fed its children

**Found by** a model tester of the guards.

**How it showed.** A server with no key, at a revoked shield's address, gave all four kinds of child an old page after `done`.

**Cause.** A label only repeated the demand's signature.

**Fix.** A label is signed with the demand's key, over the demand's signature and all of its own words.

**Still open.** That machine can pass the demand to any honest built-in edge, and put that edge's label on a false reply. Two ways to stop it were considered, and neither was built. A signature over the body needs each module to hold a reply back until it ends. A demand that names its shield needs each child's config to give every shield's node name, since a shield does not know the addresses by which it is called. Also, a child that was cut off during the revocation keeps the old key until it reaches an intake. `known_issue_a_machine_at_a_shields_address_can_borrow_another_edges_label` shows the first.

**Cost.** The tiers' format is now 5. A child and a shield on different sides of that change pass each other over, so the origin is asked.

**Test.** `no_part_of_a_demand_is_a_label_and_no_label_can_be_altered` in `crates/tier/tests/demands.rs`.
