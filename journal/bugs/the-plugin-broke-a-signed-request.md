# The plugin broke a request that `s3_auth` had signed

**Found by** a model tester of Traffic Server.

**Seen.** After each purge, the next reader got the bucket's 403.

**Cause.** The plugin removed the copy's validators after all other plugins, and one had signed them.

**Fix.** It chooses them before any other plugin runs. Afterwards it removes only those that a rule has added.

**Cost.** None.

**Test.** `test_every_header_that_a_plugin_has_signed_reaches_the_origin`.
