# Purges missed URLs that nginx made on the way

**Found by** a model tester of the caches, and the last case by a model tester of clients.

| The purge missed | Cause | Fix |
|---|---|---|
| A URL between two rewrites of one block, or between `break` and `try_files` | URLs were noted only as a rewrite phase began | The step of nginx's script that ends a rewrite is replaced by one that also notes the URL |
| The bare path, if another host's reader had filled the copy | Only a fetch worked out bare URLs | Every lookup does, so the ledger judges them like any spelling |
| The bare path, under a key such as `$uri?page=$arg_page` | Any `?` in a key was taken for a query left over from a `set` | Only an assigned value that holds the request's own query is cut short |

**Cost.** A read with a query works its cache key out twice, hits too. It was not measured. A key that a `set` makes from part of the query counts as the bare path's, so a purge of that path may remove more than it must.

**Tests.** `test_a_url_that_lasts_only_until_the_next_rewrite_purges_the_request`, and the two `test_a_purge_of_the_path_reaches_…` in `tests/caches/test_nginx_keys.py`.
