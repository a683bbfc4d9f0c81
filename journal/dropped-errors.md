# Dropped errors, defaults and debug assertions

Many of 0.5.0's bugs took a missing record for good news. So a model searched the Rust in `crates/*/src` and `modules/` for `_ =`, `.ok()`,
`if let Ok`, `unwrap_or`, `is_none_or` and `serde(default)`, which gave about 970 lines. It read each line, and the code around some sixty
that touch a disk, a lease, a stamp or a receipt. The rest were judged by the line alone. The C of nginx's module was not searched.

## Fixed

Both were shown by a unit test, and neither on real processes.

- [A copy whose file could not be opened counted as condemned](bugs/an-unopened-file-counted-as-condemned.md).
- [A record of votes that could not be opened was left behind](bugs/an-unopened-record-of-votes-was-left.md).

## Safe

| What is missing or unreadable | Why the default is safe |
|---|---|
| A segment's summary | It only spares a reading of the segment. |
| A succession, a lineage, a tenure or a kept lease | Each only shortens a wait. |
| The file of origin leases | They are copied from the other intakes. |
| The disk's ring header or journal | The disk starts empty. A witness that cannot be read vouches for nothing. |
| An nginx note, or the purges that a fetch has outlasted | The copy reads as purged. |
| The outcome of a change | The reply says that it may yet take effect. |
| Whether a purge was soft | It counts as soft, which waits longer. |
| An `If-Match` that is not text | It becomes an empty tag, so the change stays conditional. |

## Left

- An agent that cannot read its record of where the cache listens starts with none, and does not say so. An unguarded cache is then left to the
  health check, like one that has never attended. An agent that refused to start would not report it either.
- `node enrol` takes a publishers file that it cannot read for one that revokes nobody, so it may issue keys under a revoked name.
- A node's damaged memory file counts as none, as on a new disk.

## Debug assertions

| Rule | In a release build |
|---|---|
| No lease is dated in the future, for caches or for tokens. No demand for an unknown stream is met. | The lease is not taken. Each has a test. |
| A grant is dated before its confirmation, and its holder is awaited. A lease covers only applied frames. A run lies below the vouch. Only synced frames are settled. Frames are consecutive, in their epoch, and cover no others. A recovered epoch is on disk. No vote, fence or register falls, a vote's content is held, and an update is new and released. | The process stops, which is a crash like any other. Tests had always run with these checks. |
| No version is released while leases are unknown. No lease goes back in time. Joined requests do not clash. | The code beside each already sees to it. |
| A token's maker exists. | The token is left out, and so does not work. |
| Those of pacing, routes, encodings and the order of queues | They stay debug assertions. None decides a lease, a vote or a receipt. |
