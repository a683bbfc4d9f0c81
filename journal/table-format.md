# A format that can grow

**Problem.** The first format was Postcard structs with fixed fields. Each release added to it in the gaps: a marker among request numbers, a list that takes no bytes when empty, a trailer with its own trailer.
Scoped tokens, operators' tokens, a record of who changed what, and `serve_stale_s` would each have needed another such trick, or a migration.

This was decided by argument, and only the last row was built.

| Option | Why not |
|---|---|
| Reserve fields now | They would be guesses, and a field that is accepted and not enforced is a hole |
| JSON | A token takes twice the bytes, and every edge would parse a million lines at each start |
| Protocol Buffers | An older node skips what it does not know. It would take a narrow token for a full one, and drop the scope from its next snapshot |
| Lists of Postcard enums | Chosen. A new variant changes no stored byte, an unknown one is an error, and it needs no new library |

| To come | Where it goes | In the file |
|---|---|---|
| A token's label, expiry, kinds, prefixes and parent | `TokenField`, a list that each token already has. Its ID stays the start of its hash | An object in `tokens`, in place of the bare hash |
| Operators' tokens and roles | A variant of `Secret` | A line with no `id` |
| Who changed what | A variant of `Secret` beside `Request`, and one beside `MadeRequest` for snapshots | None |
| `serve_stale_s` | `PublicField` | A field |

A default is never written, so digests and the checksums in pulled files outlast each addition.

## Migration

Edges check the intakes' signatures over entries' bytes, and intakes name an entry by its revision. Rewriting stored entries would give one revision two contents. So nothing is rewritten:
`legacy.rs` reads the first format on any node, new changes are in the second, and the next ordinary snapshot retires the old bytes. An intake cannot be half migrated.

Intakes hold snapshots of different versions, so one replays a change that another finds in its snapshot. Both must get the same publishers, revocations, table ID and version of the last change.
They may differ in hosts that were given up over 4,096 changes ago, which only adds warnings to the history. So a file's checksum leaves those out.

`crates/intake/tests/daemon/old_tables.rs` opens what 0.2.0, 0.3.0 and 0.4.0 wrote for one list of commands, each a snapshot and later changes. 0.1.0 had only the file.
