# Beside a second cache, a reload without the module went unseen

**Found by** a model tester of caches. Receipts said done while nginx served the old page.

**Cause.** The agent trusted any socket that a cache had ever named, and a reload keeps its sockets.

**Fix.** A cache vouches for each listening socket by a lock on one byte of the gate's file, numbered by the socket's inode. The kernel drops that with the process. A socket at a recorded address is guarded only while it has such a lock.
A module of 0.5.0 takes none, so its heartbeat for a socket counts during an upgrade.

**Cost.** A system call for each of the machine's listening sockets, ten times a second. Each process lists its sockets once more after it starts, and whenever the agent meets a new suspect.

**Test.** `test_a_reload_that_drops_the_module_is_waited_for_beside_another_cache`.
