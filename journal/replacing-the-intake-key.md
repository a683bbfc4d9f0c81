# Replacing the intake key with no lease lost

**The problem.** Every key follows from the intake key, so a new one left each edge unconfirmed until it was enrolled again and restarted, and that emptied a built-in edge.

| Option | Verdict |
|---|---|
| Send edges their new keys under the old | No files to copy, but whoever has the old key reads the new |
| Name the key in every message | It costs bytes for ever, to save a second MAC for an hour |
| **Each key accepts a second one: accept, use, drop** | Chosen. It lives in the key types, and no message changes |

The packet key cannot change with each intake's restart, since edges seal for each other. So the former key has a name, which is revoked like an edge's. The schedule for revocations then moves every node at once, and edges drop the former key, which spares them a second file.

Edges pass on signed entries of the table, which a new edge would then take for forged. So an edge fetches them again when it drops the former key, while its table stays in force. That costs each edge one transfer of the table.

`operate/intake_key.rs` takes three intakes and one edge through all steps. The edge's lease never reached 5 s of age, and nothing was counted as forged. It has not been run with agents or many edges.

## Servers trade their own keys

**The problem.** Step 1 still needed a new file on every server. In a trial of the manual a joined server kept its old key, one more was missed by accident, and both said `serving` until step 2 took their leases.

The first row above was too hasty. It holds after a theft, and then nobody trades: the intakes have no key in common with any server. In a planned change the old key is still a good proof.

| How the key travels | Verdict |
|---|---|
| `POST /v1/servers/self/keys` | Not built. A server has no HTTP way to an intake unless it passes purges on, and none at all through neighbours |
| In the lease's grant | Not built. It would put key files into the protocol's state machines, and bytes into the busiest message |
| **With the ask for the packet key, which a server now also makes every 8 to 10 s** | Chosen. That ask already has retries and go-betweens, and works with no packet key. It costs a server 0.11 datagrams a second each way |
| Encrypted under the old key alone | The old file stays on the server, so a later leak of it and a recording would give the new key |
| **Under an X25519 exchange, inside that** | Chosen. 20 lines, and only a real trade pays for it |

**Which key proves.** My first sketch handed out the file that `node enrol` writes, which proves with the new key at once. But a server would trade with the first intake that restarts, and the others would then call it forged.
So a server mirrors the intakes' steps, and uses the new key only once an intake does. One that slept through steps 2 and 3 asks under both, and returns by itself. It never trades under a former key, which may have leaked since.

**Where it is kept.** The packaged unit cannot write to `/etc`, nor can a pod to its secret. So traded keys go to the data folder, with a hash of the file that they replace: a new file, as after a theft, always wins.
They count only once they are synced, since the operator goes on when no server is behind. The price is that the data folder now matters after a rotation.

**Who is behind.** A server's `About` has a 32-bit tag of each key, so the list of servers shows it and no second register is needed. A spare bit for "I have two keys" would have spared the migration of the fleet's file,
but is wrong after a step 1 that was begun again. `rekey` also compares the intake's newest tag with its own file: at an intake that still runs step 0, nobody is behind.

**What is left.** A server that stopped cleanly is in no list, so nothing refuses for its sake. A thief who has a server's key and has not been revoked trades like that server, so a planned change is no remedy for a theft.
