# Traffic Server's parser hid a URL from its purge

**Found by** a model tester of Traffic Server. The slashes were a known issue of release 0.5.0.

**Seen.** A purge of `/page;?id=1` or `//page` missed the page that readers of that URL got.

**Cause.** `url_parse_http` drops further leading slashes, and an empty parameter is never printed. No call gives the request line.

**Fix.** The URL as Traffic Server knows it is one more reading of the purge's key.

**Cost.** Such a purge counts twice, and also drops `/page` in every cache.

**Test.** `test_a_path_that_the_parser_shortens_is_purged_as_it_was_sent` and `every_reading_of_a_key_is_purged`.

**Rejected.** Reading the bytes before the parsed path, which are gone if the line came in two packets. Changing the one spelling of paths, which stored copies have.
