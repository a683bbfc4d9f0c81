# An nginx copy whose file could not be opened counted as condemned

**Found by** a model's [reading of dropped errors](../dropped-errors.md).

**How it showed.** Only in a unit test. When a download's slices differ, nginx blanks the first slice's note, or deletes the copy if that fails.
A worker with no descriptor to spare would do neither, so the next download could begin with the outdated slice.

**Cause.** `larkspur_condemn` took every failure to open or read the file for its absence.

**Fix.** Only a file that is not found counts as gone. It costs nothing.

**Test.** `a_file_that_cannot_be_opened_is_not_condemned_unless_it_has_gone` in `crates/ffi/src/notes.rs`.
