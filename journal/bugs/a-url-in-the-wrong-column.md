# A sheet's row with its URL in the wrong column was skipped

**Found** by a model tester of clients. `larkspur purge --file` exited 0, and had not purged that page.

**Cause.** Any row whose key's cell was empty counted as blank.

**Fix.** If another of its cells has an address or a path, the sheet is refused with the line. Any word may be a tag, so sheets of tags
are read as before.

**Cost.** A row that rightly has no key, but has a link, must be taken out.

**Test.** `a_sheet_whose_keys_are_in_doubt_is_refused` in `crates/client/src/purge/list.rs`.
