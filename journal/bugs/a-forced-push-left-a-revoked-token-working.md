# A forced push left a revoked token working

**Found by** a tester of fixes. It came with the revocation of stopped tokens' descendants, and is in no release.

**How it showed.** A child token worked for another publisher than its stopped maker. A forced push revoked the maker and listed the child as revoked, but the child still purged. Pulls failed, and once the state was in a snapshot no intake could start.

**Cause.** The plan took revoked tokens only out of records that the file changed. Applying a change never checked the other records, while loading a snapshot refused them.

**Fix.** The step to each version takes what it revokes out of whichever record has it, and loading a snapshot does the same. So a log or snapshot with that state opens, with the token refused. The plan also names the record, because an intake of 0.5.0 goes by the records alone.

**Cost.** One lookup for each token that a change revokes or a snapshot holds.

**Tests.** `a_forced_push_takes_a_revoked_token_from_a_publisher_whose_line_is_unchanged` and `a_stored_change_or_snapshot_that_leaves_a_revoked_token_in_a_record_opens_without_it`.
