# A query that an `if` or a `rewrite` supplied escaped the purge of its path

**Found by** the model that fixed default queries from a `map`.

**Seen.** With `if ($args = "") { set $args page=1; }`, readers of `/list?page=1` kept the old page after a purge of `/list`. With `set $q $args` in the key, that purge dropped every query instead.

**Cause.** The module made the key again with no query, but could only guess from their text what the scripts would have made of that.

**Fix.** It notes each block that a request passes through, and runs those blocks' scripts, and the variables of `proxy_pass`, again on a copy with no query. The copy sends nothing. The purge reaches the reader if the keys agree, if the copy goes where the request did not, or if a replay with the query does not give the real key.

**Cost.** A read with a query runs the scripts up to three more times, also any step that another module adds to them. Each request copies its variables twice for each block with a script. This was not measured. The module now knows how the proxy module's settings begin, which is the same in 1.18.0 and 1.29.3; later releases have a header.

**Test.** `test_a_purge_of_the_path_reaches_the_default_that_a_script_makes_and_no_other_query`.

**Later.** It still guessed at [`try_files` and `error_page`](a-query-that-try-files-supplied-escaped-the-purge.md), and it missed [signed URLs](signed-urls-escaped-the-purge-of-their-path.md).

**Wrong at first.** An `auth_request` runs the server's `set` again. The replay took that value for another module's, and so purged every query.
