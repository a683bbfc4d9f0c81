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

## No change stops a node

**Problem.** The table's only limit was 256 MiB, while an agent had room for hosts in proportion to `index_mib`. On real processes of 0.4.0 with default settings, a push of 600,000 hosts was reported as in force everywhere, and the agent exited.

| Option | Why not |
|---|---|
| Limit the table to what a default agent holds | That is half a million hosts, and an agent with a smaller index would still stop |
| Give every gate room for the limit | Well over 100 MB on each machine, for a table that usually has 12,000 hosts. The file can have no holes, since a full tmpfs would then kill the cache |
| Rebuild the gate larger | Every cache must map it anew, and is unconfirmed meanwhile |
| Treat a host that does not fit as nobody's | No purge would reach its copies |
| Open annexes at the end of the file, each twice the last | Chosen. No entry moves, the first table is laid out as before, and caches have the address space mapped already |

A look-up of an unlisted name now tries each open annex. There are none below about 500,000 hosts by default, and at most three. The intakes refuse more than 3,000,000 hosts, and a test fills the smallest gate with that many.

These are single runs on one machine, with three intakes, a built-in edge and an agent with no cache, on loopback. Other work kept the 32 cores at a load of 50 to 120. 0.4.0 is a release build, and the new one a test build.
Each publisher has two hosts, its own origin and a token. Ranges are over five `publisher set --host` commands.

| | Publishers | `push --force` | A change, with no file | With the file | Resident: intakes; edge; agent |
|---|---|---|---|---|---|
| 0.4.0 | 120,000 | 9.9 s | 0.3 to 0.6 s | 1.3 to 2.1 s | 210 to 260; 160; 350 MiB |
| Now | 120,000 | 9.8 s | 0.1 s | 1.4 to 3.2 s | 190 to 340; 160; 340 MiB |
| 0.4.0 | 300,000 | 38 s | | | The agent exited |
| Now | 1,000,000 | 96 s | 0.2 to 0.4 s | 15 s, once | 1,120 to 1,810; 790; 1,100 MiB |

A change with no file is quicker, probably since an agent used to walk every host at each version, and now walks only the shards that differ. That was not timed apart.
With the file it is slower, since the intake now sends the whole text where it sent a difference. That difference needed the recall of old versions, which is gone. A network this large should keep no file beside its intakes.

## Migration

Edges check the intakes' signatures over entries' bytes, and intakes name an entry by its revision. Rewriting stored entries would give one revision two contents. So nothing is rewritten:
`legacy.rs` reads the first format on any node, new changes are in the second, and the next ordinary snapshot retires the old bytes. An intake cannot be half migrated.

Intakes hold snapshots of different versions, so one replays a change that another finds in its snapshot. Both must get the same publishers, revocations, table ID and version of the last change.
They may differ in hosts that were given up over 4,096 changes ago, which only adds warnings to the history. So a file's checksum leaves those out.

`crates/intake/tests/daemon/old_tables.rs` opens what 0.2.0, 0.3.0 and 0.4.0 wrote for one list of commands, each a snapshot and later changes. 0.1.0 had only the file.
