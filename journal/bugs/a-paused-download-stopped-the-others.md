# A paused download stopped the other readers

**Found by** a model tester of the built-in edge.

**How it showed.** Two readers shared a chunked file of 120 MiB. While one paused, the other got nothing, and behind a shield it was cut off.

**Cause.** The part of a body that outgrew the cache was passed on at the pace of its slowest reader.

**Fix.** A reader may keep the others waiting for 2 s in all, and is then left behind. When it has read what it had, the edge fetches the page again for it alone. It goes on only if the status, the `ETag` and a hash of the bytes so far are the same. Nothing more is buffered.

**Cost.** One more whole fetch for each reader who is left behind. If such a page differs at every fetch, that reader's download breaks off.

**Test.** `a_paused_download_holds_up_nobody_and_goes_on_only_if_a_new_fetch_begins_alike` in `crates/proxy/tests/proxy/sharing.rs`.
