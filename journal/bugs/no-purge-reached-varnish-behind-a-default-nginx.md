# No purge reached a Varnish behind a default nginx

**Found by** a model tester of the guarantees' assumptions.

With a bare `proxy_pass`, nginx sends the upstream's name as `Host`. Varnish filed pages under that, no purge matched them, and each was done.

**Cause.** The module in front saw that a guarded cache had answered, and only kept the reply out of its own cache.

**Fix.** Varnish and nginx follow Traffic Server's rule, which is now in `larkspur_policy::stacked`. If the request that was sent lacks a key of the reader's, the reader gets 502 and the log has the cause.
Passing the reader's URL on in a header was weighed. The front cannot know beforehand that its backend is a cache, so every origin would get that header, and a shield would keep copies apart by it.

**Cost.** Such a site answers 502 until its config is mended. [Pipes](a-renamed-read-escaped-through-a-pipe.md) came later.

**Test.** `test_the_cache_behind_must_learn_the_readers_host_and_purges_then_reach_it`.
