# A file that was cut short was taken for whole

**Found by** a model tester of the operator's tools.

**Seen.** Publishers vanished at a restore from a cut backup, and after any command had edited a cut master copy.

**Cause.** The missing end was looked for only when an edit removed publishers, and a command wrote a new end on whatever it had read.

**Fix.** Reading the file refuses one that has a first mark and no last, for intakes, edges, `check` and the commands alike. Only `publisher push --force` takes it. The first mark is on the first line of any kind.

**Cost.** A program that drops `revision` from the last line must drop it from the first too. A file with no `revision` still cannot show a cut at a restore.

**Test.** `a_file_shows_every_cut_and_no_command_hides_one`.
