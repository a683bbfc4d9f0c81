# nginx joined slices of two versions across a purge

**Found by** a model tester of the caches.

**Seen.** A download that a hard purge overtook ended as a whole 200 of two versions, if the file had a reproducible build's fixed date, or its first slice was not stored.

**Cause.** Equal validators counted as proof at a trust that answers no purge. And a reply was stamped only to be stored, so an unstored first slice showed no purge.

**Fix.** Only a trusted `ETag` is proof, and every slice is stamped. An unconfirmed cache would not hear of a purge, so without that proof it ends the download too.

**Cost.** A file with only `Last-Modified` is now treated like one with no validator: a purge ends downloads under way, and slices older than the first are fetched again. While a cache is unconfirmed, no file without a trusted `ETag` can be downloaded beyond one slice.

**Test.** `test_a_purge_ends_a_download_unless_a_validator_shows_that_the_file_is_the_same`, and `test_an_unconfirmed_nginx_joins_only_…` beside it.
