# Tags sent to a path were refused

**Found by** a model tester of fixes.

**How it showed.** `BAN /tags` got 400. Tags at a path got 403 with a token for tags only, or under a Varnish server's name.

**Cause.** Every path beside tags had come to count as a page or a pattern.

**Fix.** `BAN /tags` and the methods that say tags purge only tags. Under a name that is no publisher's, the path is purged on all the caller's hosts. Skipping it as a guess was rejected, since that gives a 200 that misses.

**Cost.** `PURGE /page` with tags still gets 403 with a token for tags only.

**Test.** `tags_may_be_sent_to_a_path_and_to_any_name`.
