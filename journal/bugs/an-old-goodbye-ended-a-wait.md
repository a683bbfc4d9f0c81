# An old goodbye ended the wait for a running edge

**Found** by a model tester of the core. Only one intake got an edge's goodbye, and then stopped. The edge started again and was cut off, and the origin changed.
When that intake returned, all said `done` while the edge served the former origin's page.

**Cause.** The register had one state for a server, and merged it by a counter that only a goodbye or a return raised. So a goodbye could speak for a process that came after it. One that was read late did the same.

**Fix.** Each process has a state of its own, and a server is waited for while any may be running. A goodbye ends only its own process, for good.
Hearing a process ends the others, until one of them is heard again. Four ended processes are kept for each server.

**Rejected.** Raising the counter at each new process wins this tie, but loses to an intake that saw two restarts.

**Cost.** The register grows by about 15 bytes for each such process. An intake that was away for over four restarts of a server can bring back a process. That holds a change of origin until the server is heard or forgotten.

**What is left.** `larkspur forget` at a cut-off intake also forgets, at the heal, servers that the others heard after the command and no longer hear. That was found by reading, and not tried.

**Test.** `an_old_goodbye_does_not_end_a_later_process_however_it_arrives` and `a_process_that_was_taken_for_ended_counts_again_when_it_is_heard`.
