# A copy from 0.4.0 ignored purges after 64 reboots

**Found by** a model tester of caches, in nginx.

**Cause.** A 304 gives such a copy the present epoch, but it keeps its short keys. Those were purged only while the gate remembered the last epoch of 0.4.0.

**Fix.** A stamp with short keys is dead once that epoch is forgotten.

**Cost.** One fetch for each such copy.

**Test.** `a_copy_from_0_4_0_obeys_purges_after_more_reboots_than_the_gate_remembers`.
