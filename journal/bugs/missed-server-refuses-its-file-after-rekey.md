# A missed server refuses its file after a rekey

**Open.** Found by a model tester of the operator's procedures, in 2 of 2 runs.

**Steps.**

1. Start a network with built-in edges in paris and rome.
2. Do all three steps of a rolling rekey on every node but `rome-1`, and wait until it is unconfirmed.
3. Run `larkspur node enrol rome-1 --out rome-1.new`, and install that as the running server's secrets.

After 30 s it is still unconfirmed, and its status says `NOT RELOADED` and asks for a restart. That costs an edge with no disk its cache. The manual says that the file is enough.

**Control.** Given its file after the rekey's second step, it recovers (one run).

**Likely cause.** A file that is made after the third step has no `former` keys, and `reload` in `crates/service/src/reload.rs` demands that old and new keys overlap.
