# A hung disk stopped an agent's watch on its cache

**Found** by a model tester of the operator's tools. The agent's disk hung, and nginx was then reloaded with another port. `/readyz` stayed 200 after nginx had died, and receipts said `done` once it ran without the module.

**Cause.** The thread that watches the cache wrote `checkpoint.listeners` and `checkpoint.caches` itself. While it waited, its last verdict stood.

**Fix.** Each file has a thread that writes the latest list.

**Cost.** Two idle threads. An agent that is killed within a write of first seeing a port leaves the former list, as it did if the write failed.

**Test.** `test_an_agent_whose_disk_hangs_goes_on_watching_its_cache`.
