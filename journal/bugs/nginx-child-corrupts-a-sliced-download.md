# An nginx child corrupted a `slice` download when its shield failed

**Found by** a model tester of the caches.

**Seen.** A file's slices A, B, C, D arrived as A, A, B, C, with the right length and no error.

**Cause.** The redirect to `@origin` clears every module's context. Without its own, the slice module asked for no range and checked no status, so the whole file was sent in one slice's place. Any other `error_page` did the same with its page.

**Fix.** The module keeps a slice's context and puts it back after any redirect. The download then goes on from the origin, and a reply that is not that slice ends it. It costs nothing.

**Test.** `Slices` in `tests/caches/test_nginx_child.py`.
