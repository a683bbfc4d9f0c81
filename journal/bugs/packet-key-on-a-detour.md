# A revocation cut off edges that reached the intakes only through others

**Found by** a model tester who read the protocol and ran real processes.

**How it showed.** After `node revoke`, all but the feeders of a city went unconfirmed and stayed so. Either the city reached the intakes only through another, or the intakes that its configs listed were down.

**Cause.** The ask for the new packet key had a way of its own: through one neighbour at most, and from there straight to an intake from the config. Once the old key was dropped, nobody heard the edge.

**Fix.** The ask is passed hop by hop along `Overlay::upstream`, as leases and chunks are, and the grant comes back along its trail. The intakes' addresses come from the protocol's own roster.
A node that has lost the key has no parents, so it also asks through the other nodes that it knows, in turn.

**Cost.** `PassBack` has a new field, and `PassOn` is a new message. While 0.3.0 and later nodes are mixed, only direct asks are sure to work, so finish an upgrade before revoking an edge.

**Test.** `an_edge_gets_the_key_through_several_nodes_none_of_which_lists_a_running_intake`, in `crates/service/tests/node`.
