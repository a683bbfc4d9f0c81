# `larkspur purge --file` dropped rows in silence

**Found** by a model tester of clients. A sheet's row whose title began with `#` was skipped, and an open quote took in every
later row. The command exited 0.

**Cause.** A comment was recognised before the key's column was known, and nothing checked what a quoted cell held.

**Fix.** Such a row is a comment only if no other cell may be a key. A cell with a line break, a row's worth of delimiters and a
key is refused with its line. `sep=` counts only on the first line.

**A wrong turn.** A model tester of the fix found four sound sheets refused, such as one with a note of two lines. A heading now
settles which cell may be a key, and the delimiters must stand where a swallowed row's would.

**Cost.** In a sheet with no headings, a comment that has a delimiter and then a URL is read as a row.

**Test.** `a_sheet_gives_its_column_of_keys_however_it_was_saved` and `a_sheet_whose_keys_are_in_doubt_is_refused` in
`crates/client/src/purge/list.rs`.
