# A sheet of prefixes was purged as single URLs

**Found** by a model tester of clients. A column headed `prefix` or `host` purged one page for each row, and the command exited 0.

**Cause.** Only the heading of `--kind` was known, and that defaulted to `url`.

**Fix.** With no `--kind`, the heading gives the kind. A sheet with several kinds is refused, since a column of hosts beside
a column of pages may only describe them.

**Cost.** Such a sheet needs `--kind`.

**Test.** `a_sheet_of_prefixes_purges_folders_and_a_bad_line_costs_no_later_one` in `crates/larkspur/tests/publishing/command.rs`, and
`a_sheets_heading_says_what_its_keys_are_unless_that_is_in_doubt` in `crates/client/src/purge/list.rs`.
