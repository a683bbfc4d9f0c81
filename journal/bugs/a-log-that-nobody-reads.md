# A log reader that stopped hung every node

**Found** by a model tester of limits. With standard error on a full pipe, the next line stopped the protocol thread, the admin
port and the handler of SIGTERM.

**Cause.** Each thread wrote its own lines.

**Fix.** Lines go through a queue of 4 MiB to a thread of their own. Beyond that they are dropped and counted. A daemon's last
error takes the same way, and the exit waits 1 s at most. A panic's message still goes straight to standard error.

**Cost.** One more thread. A node that is killed can lose its last lines.

**Test.** `a_log_that_nobody_reads_stops_no_node` in `crates/larkspur/tests/events.rs`.
