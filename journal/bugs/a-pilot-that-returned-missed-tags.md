# A cache that left a pilot warm and returned missed the tags that came meanwhile

**Found by** a model tester of observing.

**Seen.** With its module unloaded, a cache renewed a stamped copy by a 304 that brought a new tag. The module returned to the same gate, the host was enforced, and a purge of that tag missed.

**Cause.** A stamp lists a copy's tags as the module last saw them, and nothing recorded that the cache had run without it.

**Fix.** A cache that has never enforced any host is the only one that may leave warm. Its stamps now count only within one unbroken stretch of attendance.

- The first process to attend a vacant gate notes the time there. So it works while the agent is stopped too.
- The agent sweeps the stamps from before that time, or all while no cache attends. It does so ten times a second, and once more before it enforces.
- Its checkpoints name no epoch, so no stamp outlives a reboot.

| Option | Why not |
|---|---|
| Sweep when the agent sees a socket with no module | The manual has the agent stopped by then |
| Sweep at each start of the agent | An agent's upgrade would undo a pilot's warming |
| Look for a gap in the module's heartbeat | A starved machine has those too |
| Compare the stamp with the stored headers | Each hit would pay, and nginx does not store a 304's headers |

**Cost.** During a pilot, a reboot or a restart of the cache leaves its copies unstamped. They stay hits until enforcing fetches them again, and the agent's metrics count them. A reload with the module costs nothing.

**Left.** A cache that has enforced must still be emptied if it has run without its module. The agent holds receipts while it does.

**Tests.** `test_a_pilot_that_left_warm_…` under each cache, and the rule `AbsenceEndsStamps` in `lab/model/src/observing.rs`.
