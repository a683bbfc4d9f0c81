# Traffic Server resumed a download of a purged file

**Found by** a model tester that checked a record of reads.

**Seen.** A reader with half of a purged file sent `If-Range`, and got 206 with the new file's other half.

**Cause.** The origin rightly answers 200. `handle_cache_operation_on_forward_server_response` then cuts any reply that it stores, without reading `If-Range`. A twin: after a 304, it answers a failed `If-Range` with 416.

**Fix.** In those cases the plugin takes `Range` from the reader's request once the reply has come.

**Cost.** None.

**Test.** `test_a_download_that_is_resumed_after_a_purge_begins_again` and `test_a_download_of_an_earlier_version_begins_again_after_a_304`.

**Rejected.** The guess was that `If-Range` is compared with the purged copy. It is compared with nothing, so a true miss would still have been wrong under `cache.range.write`.
