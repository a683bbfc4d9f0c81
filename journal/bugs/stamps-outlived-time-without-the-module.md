# Stamps outlived a time without the module

**Found by** a model tester of observing.

**Seen.** A cache ran without its module, a 304 gave a page a new tag, and the module was put back. A purge of that tag was `done` and missed. A pilot did the same if a second cache shared its agent.

**Cause.** [The earlier fix](a-pilot-that-returned-missed-tags.md) covered only a lone cache that had never enforced.

**Fix.** In every mode, the agent sweeps on either of two signs, at each look and once more before receipts resume.

- A module has reported a fault. Its time stays in the gate, so the next agent acts on it too. nginx reports one after each reload that brings the module back.
- A socket has been suspect for a second, and three looks in a row have found it unguarded. One that a new agent suspects from the first gets five seconds.

One answered probe was meant to be enough. But Traffic Server and Varnish may accept a connection before they attend, so a restart on a busy machine could then have emptied a sound cache. Ten looks with no clock were tried next, and on an overloaded machine a test showed them missing a cache that had served for three seconds.

**Cost.** All of that agent's caches give no guarded hits while one is unguarded, and then fetch their copies again. So did [a sound cache that could not open a new gate](a-late-permission-emptied-a-sound-cache.md).

**Left.** Nothing shows a cache that is restarted without its module and again with it, if that takes about a second or no agent runs meanwhile.

**Tests.** `tests/caches/test_mended.py`, and the rule `AbsenceEndsStamps` in `lab/model/src/observing.rs`.
