# An edge that restarted without a path to an intake never joined

**Found by** `chaos`, and shown on real processes by a model tester of the protocol.

**How it showed.** An edge that was confirmed through its city stayed unconfirmed after a restart, for as long as its own paths to the intakes were cut.

**Cause.** A starting edge knew only its config, and `init` writes no `seeds`.

**Fix.** A confirmed edge keeps ten nearby nodes, and any intakes that its config leaves out, in its memory file. At its next start they are seeds, for joining and for the packet key.

**Cost.** Every edge with a data folder now writes that file, and writes it again when a quarter of those nodes have changed. An edge's first start still needs an intake or `seeds`.

**Test.** The last step of `an_edges_keys_are_all_replaced_while_it_serves_although_it_must_ask_through_another`, in `crates/larkspur/tests/operate`.
