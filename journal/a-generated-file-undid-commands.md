# After a backup, a generated file undid commands, or was refused for good

**Found by** a model tester of the operator's tools. A generator sent its file to one intake, commands ran at another, and `publisher pull` made the backup at the first.
The generator's next file revoked a new token and took back a change of origin, with no report. If it had a `revision`, or was a master copy, it was refused as older, and so was every later one.

**Cause.** An intake took the last file that it had for what the next was made from. After a `pull` that is the table itself, which a generator has never seen.

**Fix.** If the last file was written from the table and the new one was not, the new one counts against the last of its own kind that this intake took up, or that began the table.
With none on record it is refused. `publisher push` now records such a file, so that one push settles the matter.

**Cost.** A program that reads a pulled file and drops its `revision` passes for a generator: it is refused, or cannot take out what a command added.
The record has no order of lines, so just after a `pull` a file with no `revision` can remove no publisher.

**Tests.** Those in `crates/publishers/tests/table/generators.rs`.

**Second fix.** A model tester of upgrades took a command's token out of a pulled file and left `revision` out, as the parser's error advised. The token went on working, with no report.
Such a file is now refused if it keeps another token that only a command gave, and the report names those that still work. The parser no longer gives that advice.
To revoke them would be a guess, since a generator may have been told of one token and not of another. That generator's file is now refused after a `pull` too. The tests are in `unmarked.rs`.

**What remains.** The same tester showed the last two. Each of the three has a `known_issue_` test.

- A file that keeps none of the commands' tokens looks like a generator's, and spares them with no report.
- After a `pull` and a new disk, an intake cannot tell which recorded files were its own. A token that its generator takes out is spared, and the report blames another copy.
- 0.3.0 recorded no files. After a `pull` and the upgrade, a generator's file is refused until `publisher push --force`, which undoes the commands' changes.
