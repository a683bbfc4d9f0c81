# A hang-up on one reader failed the others

**Found by** a model tester of the guards.

**How it showed.** The origin closed a crawler's connection, and the browsers that had joined its fetch got 502.

**Cause.** After a broken connection, the others asked again only if someone had credentials.

**Fix.** They always ask once more, together. After a timeout they still do not, since that would double their wait.

**Cost.** One more request for each shared fetch that fails so.

**Test.** `a_hang_up_on_one_reader_does_not_fail_those_who_joined_its_fetch` in `crates/proxy/tests/proxy/sharing.rs`.
