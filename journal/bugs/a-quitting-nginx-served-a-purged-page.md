# A worker of an nginx that had quit served a purged page

**Found by** a model tester of [the fix for mixed workers](one-nginx-worker-vouched-for-all.md).

**Seen.** nginx ran without its module, got `QUIT`, and was started again with it. After `done`, an old worker gave the old page on a connection that it still had.

**Cause.** The agent watches only listening sockets, and the new nginx only its own kin.

**Fix.** When an unguarded socket closes, the agent notes the workers of its network namespace whose titles say that they are shutting down. It stays unguarded until they have ended. So does a new agent whose gate says that the last one was unguarded.

Watching the port's connections was proposed. But a new nginx can accept some between two looks, and a balancer's would then hold every receipt for up to an hour after a plain restart.

**Cost.** Another nginx's workers count too, if they are shutting down at that moment.

**Left.** Workers that `/proc` hides from the agent, and an nginx that quits within about a third of a second of losing its module.

**Tests.** `test_receipts_wait_for_a_worker_that_was_told_to_quit_even_at_a_new_agent`, and the one after it for a sound nginx.
