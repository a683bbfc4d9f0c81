# After a backup, a generated file undid commands, or was refused for good

**Found by** a model tester of the operator's tools. A generator sent its file to one intake, commands ran at another, and `publisher pull` made the backup at the first.
The generator's next file revoked a new token and took back a change of origin, with no report. If it had a `revision`, or was a master copy, it was refused as older, and so was every later one.

**Cause.** An intake took the last file that it had for what the next was made from. After a `pull` that is the table itself, which a generator has never seen.

**Fix.** If the last file was written from the table and the new one was not, the new one counts against the last of its own kind that this intake took up, or that began the table.
With none on record it is refused. `publisher push` now records such a file, so that one push settles the matter.

**Cost.** A program that reads a pulled file and drops its `revision` passes for a generator: it is refused, or cannot take out what a command added.
The record has no order of lines, so just after a `pull` a file with no `revision` can remove no publisher.

**Tests.** Those in `crates/publishers/tests/table/generators.rs`.
