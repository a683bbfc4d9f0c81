# Mixed branches hid a new purge

**Found by** a model tester of forks. Release 0.5.0 has it too.

**How it showed.** All three intakes were put back on old folders while two servers were cut off, and then saved a hard purge. The servers returned, were confirmed with no sweep, and served the old page after `done`.

**Cause.** Both pasts used the same epoch. The intakes copied the servers' later frames on top of their own, and opened the next epoch from there. So the servers found every link true, and never read the new purge's frame.

**Fix.** A recovered intake that gets frames of its stream which it never made now opens its next epoch with a sweep.

**Cost.** One sweep after such a fork. With an unchanged `ETag` the old page still stays, as in [the other case of mixed branches](a-sweep-skipped-a-forks-hard-purge.md).

**Test.** `an_intake_that_copies_forgotten_frames_of_its_own_epoch_sweeps` fails without the fix.
