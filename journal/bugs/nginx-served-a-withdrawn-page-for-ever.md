# nginx served a withdrawn page for ever

**Found by** a model tester of clients, who compared nginx with and without the module.

**Seen.** With `proxy_cache_use_stale updating` and background updates, an expired page stayed a hit although every update got a 404 that `error_page` intercepts, or a reply that only the module keeps out. Two lesser faults came with it. Under `proxy_cache_lock`, the readers of such a page took turns for 5 s each. And a background update whose error was spared ended its reader's connection.

**Cause.** The module kept replies out in four places, and each did only part of what must follow. nginx would have replaced the old copy, but the module deleted only one that it had refused. It also cleared `cacheable` after nginx had chosen to read on for an update, which nginx takes for an error.

**Fix.** One function follows each reply that nginx alone would have kept. It lifts the page's lock, and deletes the old copy unless the reply is a failure or the config prefers the copy to that status. A copy in doubt goes at any reply that replaces it, expired or not. A reply that is found unfit late is written all the same, and never put in place.

**Cost.** After nginx's own 502 or 504 with a lifetime, a page's readers share no fetch until a reply is stored.

**Left.** A bypass judges no copy, so one whose reply is kept out leaves the old copy until that expires.

**Tests.** `tests/caches/test_nginx_kept_out.py`.
