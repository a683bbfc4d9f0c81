# A module of another release served a purged page

**Found by** model testers of upgrades and of shields, in both orders of the two restarts.

**Seen.** A purge of `/shoes?_rsc=1a2b3` was `done`, and nginx gave the old page as a hit. It had the 0.5.1 module under a 0.6.0 agent, or the reverse.

**Cause.** 0.6.0 leaves `_rsc` out of a URL's key, and the gate did not say whose keys it held.

**Fix.** The gate names [the rules of reading](../reading-rules.md). Under other rules a module is unconfirmed, fails its health check and logs why.

**Tests.** `test_the_agent_is_restarted_first` and `test_the_cache_is_restarted_first` in `tests/caches/test_upgrade.py`, on the real 0.5.1.
