# A cache could not tell whether its backend was one

**Found** by a model tester of caches, from both sides. A cache kept an old page after `done`, because its backend was an nginx with the module that said nothing of its cache. Another
stored nothing, because its backend said `larkspur; fwd=bypass` and had no cache there.

**Cause.** The cache in front went by `Cache-Status`, which in nginx is the operator's to add, and which both modules send for a pass too.

**Fix.** The modules decide, and not the config. Each adds `Larkspur-Tags: hidden` to a reply if a cache was consulted for it, if fragments will be put into it, or if it has lost its tags. A bypass
in `Cache-Status` no longer counts. `Larkspur-Edge` could not be the mark, since `explain` needs it on every reply.

**Cost.** One more header on each hit.

**Tests.** `tests/caches/test_stacked.py`.
