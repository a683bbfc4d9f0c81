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
Such a file was then refused if it kept another token that only a command gave, and the parser no longer gives that advice.

**Third fix.** That left a file silent which kept none of the commands' tokens, and held up the revocations of a generator that knew of only some.
One rule replaces the refusal. A file with no `revision` that follows a pulled one has its own edits made, and what it lacks of the pulled one is reported, with the tokens' IDs.
The report outlasts restarts and later files, until the file has a `revision`, lacks nothing, or a command writes over it. A refusal of such a file names the tokens too.
`pull` now has the intake look at the file before it returns, since a script could replace it within the watcher's 200 ms.

A later model tester sent such a file to intakes that had seen no `pull`. They now report it too, if it newly lists a token that only a command gave.

The tester of upgrades also showed that an intake with a new disk could not find its own files in the table. Half of the number that marks them now follows from its city.
The other half stays random: a new disk must not take an earlier one's last file for a proposal of its own that timed out.

**Its cost.** A generator that writes no `revision` gets that report beside commands, until it writes `0@0`. `pull` reads the table twice.

**Tests.** `unmarked.rs`, `after_a_pull_and_a_new_disk_a_generator_takes_out_its_own_token`, and `a_file_that_loses_its_revision_and_a_token_just_after_a_pull_is_reported_through_a_restart`.

**What remains.** The intake sees only the file's bytes and the table's record. In both cases below these are the same for a generator that never knew of a command's token,
which must go on working, and for a program that took it out. So no rule can revoke it. Each has a `known_issue_` test.

- A pulled file that loses its `revision` cannot take out what a command added. That is reported. If it was pulled on another machine and keeps no command's token, the intake has no sign of a `pull`, and only logs a warning.
- 0.3.0 did not record whether a change came from a file. After a `pull` under it, a generator's file is refused, with the tokens named, until `publisher push --force`, which undoes the commands' changes.
