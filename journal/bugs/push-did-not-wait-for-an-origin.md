# `publisher push` and `add` said "in force everywhere" while an edge asked the former origin

**Found by** a model tester of the core. With an edge cut off, an origin was edited in the file and pushed. The command exited 0, and the edge served the former origin's page. So it went for a moved host's `publisher add`.

**Cause.** A command waited for such edges only if it had made the last change of origin itself, or was a `set` of a publisher that was waiting. Beside an intake the watcher takes the file up before `push` does, and a host's new owner inherits an earlier version.

**Fix.** `push` waits if any publisher is waiting. The others wait for the publisher that they add or set, and for any that inherits a wait by them, as a wildcard's owner can.

**Cost.** While an edge holds up a change of origin, every `push` exits 1.

**Test.** `every_command_that_leaves_a_host_with_a_held_origin_waits_for_it`.
