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
