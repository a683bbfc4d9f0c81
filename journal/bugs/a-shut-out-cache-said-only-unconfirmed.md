# A cache that could not open its gate said only that it was unconfirmed

**Found by** a model tester of 0.5.0, and listed among its known issues.

**Seen.** The agent reported the cache as down, and the cache's `/readyz` said `unconfirmed`. Only its log had the cause.

**Cause.** A cache tells its agent everything through the gate.

**Fix.** Its `/readyz` now says `no permission to open the gate`, and an agent that has never seen a cache points there. It costs a look at the file for each check of an unconfirmed cache.

**Still open.** `status` calls it `cache_down`. The agent has no address for a cache that has never opened the gate, so it cannot ask. With the fix, its report is still the same before and after that cache is killed.

**Tests.** `tests/caches/test_permission.py`, which has that expected failure too.
