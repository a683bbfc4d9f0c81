# In nginx, signed URLs escaped the purge of their path

**Found by** a model tester of the fix that replays nginx's scripts. No release had it.

**Seen.** With `if ($secure_link = "") { return 403; }` and a key with no query, every signed link kept the old file after a purge of its path was done.

**Cause.** The replay with no query met the `return`, which counted as another key.

**Fix.** A replay skips a `return` or a redirect that the request did not take, and goes on to the key. If a script has rewritten only the replay, its key is also tried with the request's path.

**Cost.** A needless fetch, where the absence of a query alone selects another path.

**Test.** `test_a_purge_of_a_path_that_needs_a_token_reaches_the_queries_that_share_its_key`.

**Rejected.** Counting every such answer as doubt, which would also purge the queries that the key keeps.
