# A late ask lifted an unguarded cache's hold

**Found** by a model tester of the core. A feeder was paused while a neighbour's agent restarted, and that cache then became unguarded. When the feeder woke, every receipt said `done` while the cache served the old page.

**Cause.** The feeder passed on an ask of the former, guarded process. Asks have an order only within one process, so it passed for news and ended the later one's hold. It is the cause of [a late goodbye](a-late-goodbye-ended-a-successor.md) again.

**Fix.** Another process ends a hold only once its asks have gone on coming for 0.6 s, by its own clock and the intake's, and none has come from the one that holds.

**Cost.** A hold that a restart of the agent ends lasts about 0.8 s longer.

**Test.** `late_asks_of_an_agents_former_process_do_not_end_its_hold`.
