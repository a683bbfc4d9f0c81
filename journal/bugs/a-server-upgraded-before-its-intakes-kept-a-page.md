# A server that was upgraded before its intakes kept a purged page

**Found by** a model tester of the [rules of reading](../reading-rules.md).

**Seen.** An agent and its nginx started on the new release while the intakes had 0.5.1. A page with `_rsc` was read and purged, and after the upgrade it was an old hit.

**Cause.** The module and its agent agreed, so the copy got the new keys. The purge in the old intakes' log had the old ones.

**Fix.** The gate and its checkpoint record the rules under which an agent was last confirmed. A fetch that begins under others is dead. Intakes with other keys have another wire number, and so confirm nobody.

A sweep at the first confirmation would also have cost the sound copies from before the upgrade. Without the checkpoint's record, every boot in a split would store nothing. That record is a field which has been zero since 0.5.0, so the format stays.

**Cost.** Once in an upgrade, what a cache fetches before its agent's first confirmation is fetched again.

**Left.** The built-in edge has no such rule. After 0.5.1 it has no table until it hears the intakes, and so stores nothing. A later change of keys must give it one.

**Tests.** `test_the_server_is_restarted_before_the_intakes` and `nothing_that_is_fetched_after_an_upgrade_is_kept_until_the_first_confirmation_however_many_reboots_come`.
