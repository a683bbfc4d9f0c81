# One nginx worker vouched for workers that lacked the module

**Found by** model testers of observing and of stock configs.

**Seen.** Three ways to an old page after `done`. A worker from before the reload that loaded the module answered a connection that it still had. Such a worker stored a 404 in shared memory, after the module had cleared those. And after `USR2`, two binaries shared the sockets, and only one had the module.

**Cause.** A worker vouches for a listening socket, and the agent cannot see who else has that socket or its connections. The agent has another user, so only a worker can look.

**Fix.** A worker reports a fault in place of attending while any other lacks the module.

- The master notes its workers when the former config lacked the module. The list outlasts later reloads. Errors are cleared again once the last has ended.
- Another master is a child or the parent of the worker's own. One of its workers is guarded if it has the gate mapped.

| Option | Why not |
|---|---|
| Have each guarded worker leave a mark | Workers of 0.6.0 leave none, so an upgrade by `USR2` would empty the cache |
| Look for the module's file in the mappings | It stays loaded after a reload that drops it |
| Judge the master's own workers by their mappings | They find a new gate some milliseconds apart, so a boot would look like a fault |
| End the fault after `client_header_timeout` | An old worker's longer requests still store errors and renew copies |

**Cost.** Each worker reads one file of `/proc` every 50 ms. After a reload that brings the module in, receipts wait for the longest old connection. A cache that has never enforced passes its health check meanwhile.

**Left.** Another binary's workers cannot be seen if `/proc` hides the master. If they have another user, they count as unguarded.

**Tests.** `NginxWorkers` in `tests/caches/test_mended.py`.
