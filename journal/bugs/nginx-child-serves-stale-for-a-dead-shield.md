# An nginx child served expired pages when only its shield was dead

**Found by** a model tester of clients. I had seen it while mending the fallback, and wrongly left it as the operator's choice.

**Seen.** With `stale-if-error` or `proxy_cache_use_stale error`, pages froze on the child and the healthy origin got no request.

**Cause.** nginx tries its stale copy before any `error_page`, and so before `@origin`.

**Fix.** A request to a shield may not fall back on the stale copy, and the one to the origin may. For that to find the copy, `@origin` takes over the shield's default cache key. The reverse was wrong too: a live shield turned a dead origin into a 502, for which nginx uses no stale copy. With one at hand, the child now asks the origin itself.

**Cost.** While the origin fails, a read of an expired page tries it twice. Under a key that names `$proxy_host`, the stale copy is not found.

**Test.** `test_a_stale_copy_is_for_a_failure_of_the_origin_and_not_of_the_shield`.
