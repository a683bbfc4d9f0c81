# Two agents shared one record of listeners

**Found by** a model tester of the modules, before release. Two agents had no checkpoint, and their configs in one folder. After a restart one took the other's cache for its own, unguarded, and no receipt was done.

**Cause.** The record's default name was the same for both.

**Fix.** It is named after the whole value of `gate`, since two gates in different folders may have one file name.

**Cost.** With no checkpoint, changing `gate` begins a new record, unless `listeners` is set.

**Test.** `test_with_no_checkpoint_the_agent_of_another_gate_does_not_adopt_this_cache`.
