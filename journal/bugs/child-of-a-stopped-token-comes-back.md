# A token outlived its maker's revocation while its publisher's line was out

**Found by** a model tester of the clients.

**Seen.** A main token was revoked while its publisher's line was out of the file. The line came back with a child of that token, less its `parent` as an error had advised, and the child worked.

**Cause.** Stopped tokens were kept as bare hashes. A file could do the same to a working publisher, by dropping a token and its child's `parent` at once.

**Fix.** Requests and files pass what they revoke through `with_descendants`, which searches working and stopped tokens. A file that keeps such a descendant is refused, and a forced one loses it.
The stored list of stopped tokens now nests each family between two copies of its maker's hash. A new item would have been plainer, but an intake of 0.5.0 would refuse the table.

**Cost.** A revocation takes a pass over the former publishers. For a line that a snapshot of 0.5.0 records as out, it also revokes that publisher's later tokens, since their makers are unknown.

**Tests.** `crates/publishers/tests/table/families.rs`.
