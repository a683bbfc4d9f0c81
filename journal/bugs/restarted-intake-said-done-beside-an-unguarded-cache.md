# A restarted intake said `done` beside an unguarded cache

**Found by** a model tester of the protocol, in 4 of 12 graceful restarts. 0.3.0 has it too.

**How it showed.** For a moment after its start, an intake called a held receipt done, and the history kept that for good. The cache's agent was alive throughout.

**Cause.** Only the intake's memory knows which caches are unguarded. `done` rose within milliseconds of recovery, before the agent's next word.

**Fix.** A new process says no `done` until it has had a majority for 0.8 s, in which each server speaks twice. While a server of the census is unheard, it listens for up to 3 s.
Waiting requests and the history already ask again every 20 ms.

**Cost.** Receipts at that one intake wait so long after each start. Purges and other intakes' receipts do not. An unguarded server that stays silent for longer is still forgotten.

**Test.** The three `a_restarted_intake_` tests in `crates/protocol/tests/scripted/receipts.rs`. Two failed before the fix, and the third bounds the wait.
