# An agent replaced whatever file `gate` named

**Found by** a model tester of Varnish and nginx.

**How it showed.** An operator's text file became a gate.

**Cause.** Any failure to open a gate was taken for there being none.

**Fix.** The agent refuses to start unless the file is empty, begins like a gate of any release, or is a blank one of the right length. Drafts of the gate and the checkpoint end in `.larkspur-draft`, since `.new` may be an operator's.

**Cost.** None.

**Test.** `so_is_one_that_is_no_gate` in `crates/shm/tests/shared`.
