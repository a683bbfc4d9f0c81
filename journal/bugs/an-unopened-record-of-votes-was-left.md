# A record of votes that could not be opened was left behind

**Found by** a model's [reading of dropped errors](../dropped-errors.md).

**How it showed.** Only in a unit test. An intake that cannot open its record goes on voting without one. The old record stayed,
so a later process in that boot could take it as proof for a disk that had been put back.

**Cause.** Each failure deleted the file by itself, and the first two did not: reading the boot's ID, and opening the file.

**Fix.** One place deletes it after any failure. It costs nothing.

**Test.** `a_file_that_cannot_be_opened_is_not_left_for_a_later_process` in `crates/log/src/vote_file.rs`.
