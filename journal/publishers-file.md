# The publishers file

**Problem.** Every node holds 12,000 publishers, reloads them while serving, and may share a small machine with 30
others. Operators edit the table with commands, scripts and editors.

| Form, loaded by `larkspur check` | CPU | Peak memory above an empty table |
|---|---|---|
| TOML, parsed only as far as a document | 70 to 130 ms | 73 MiB |
| JSON Lines, parsed, checked and indexed | 20 to 60 ms | 8 MiB |

JSON Lines won: it streams, an error names a line, and a diff shows one publisher. The indexes hold places rather than
copies of keys, and publishers share equal origins. A whole idle edge with 12,000 publishers has 4.8 MB of private memory
with `MIMALLOC_ALLOW_THP=0`. With the allocator's huge pages it has 21 MB, which at first looked like the table's doing.

The price of lines is that half a file is a valid file. So a reload waits until writing has stopped for 100 ms, and
refuses a file with no bytes.

**A host that changes hands.** Copies carry fingerprints of their publisher, so a new owner's purges match none of the old
owner's copies. Putting the publisher's id in the cache key is not enough: if the host goes from A to B and back, A's
old copies return, having missed B's purges. So each host has a *tenure*, a number that changes with its publisher or origin
and never repeats, and the edge's cache key holds it. One gap remains, because files do not reach all nodes together: the
guide has operators update edges before intakes.
