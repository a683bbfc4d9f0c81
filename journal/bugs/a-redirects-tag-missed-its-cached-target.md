# A redirect's tag missed a target that Traffic Server had already

**Found by** a model tester of Traffic Server.

**Seen.** `/latest` redirected to `/file`, which somebody had read directly. A purge of the redirect's tag left its readers the old file.

**Cause.** The redirect's tags went only into a copy that the same transaction stored.

**Fix.** They are among the request's names, so each later lookup judges by them.

**Cost.** None.

**Test.** `test_a_redirects_tag_purges_a_target_that_was_read_by_its_own_url`.
