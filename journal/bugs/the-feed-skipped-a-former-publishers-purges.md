# The feed skipped the purges of a publisher that was added again

**Found by** a model tester of the feed.

**Seen.** A publisher was removed and added again while its follower was stopped. The follower went on from its cursor, and got neither the purges from before the removal nor a flush.

**Cause.** Lines of an earlier holder of the ID were left out, so that the new one could not read them.

**Fix.** An operator gets those lines. The publisher's own token gets a flush in their place. The ownership in the cursor would have changed its format, and flushed followers that had missed nothing.

**Cost.** A former holder's second purge can flush the new one's followers.

**Test.** `a_publisher_that_is_added_again_gets_a_flush_for_its_former_purges_and_an_operator_gets_them`.
