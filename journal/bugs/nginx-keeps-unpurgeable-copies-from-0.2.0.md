# Copies that nginx kept from 0.2.0 missed purges

**Found by** a model tester of the operator's tools.

**Seen.** A page cached under 0.2.0 with the tag `caf%C3%A9` outlived a purge of `café` after the upgrade.

**Cause.** A copy's keys are fixed in its stamp, and later releases derive more of them. The module still trusted 0.2.0's files.

**Fix.** It no longer reads their bare stamp, so they count as purged. That covers every key that 0.2.0 lacked, such as the tags of a reply with `X-Accel-Redirect`.

**Cost.** After an upgrade from 0.2.0, each page is fetched once more. Files of 0.3.0 are kept.

**Test.** `test_a_file_as_release_0_2_0_wrote_it_is_fetched_again_since_it_may_lack_keys`. It replaces one that expected a hit.
