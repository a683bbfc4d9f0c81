# A 403 left a stale copy on the disk

**Found by** a model that read the code.

**How it showed.** An expired page was withdrawn, and a reader got 403. The next one got the page again, by `stale-while-revalidate`. A first test, with a soft purge and `stale-if-error`, showed no harm.

**Cause.** The edge had no room to read the copy from its disk when the 403 came. It took a copy that it could not see for an unpurged one, which a 403 does not end.

**Fix.** Such a copy counts as purged.

**Cost.** One crawler's 403 can end a copy that is unreadable just then.

**Test.** `a_403_ends_a_stale_copy_that_could_not_be_read_…` in `crates/proxy/tests/proxy/sharing.rs`.
