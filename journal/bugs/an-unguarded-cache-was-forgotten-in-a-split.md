# An unguarded cache was forgotten when its agent was cut off

**Found by** a model tester of the guarantees' assumptions. Within 14 s a receipt counted the server as barred, while it served the old page.

**Cause, fix and cost.** As for [an agent that stops](an-unguarded-cache-was-forgotten-when-its-agent-stopped.md).

**Tests.** The second case of `its_hold_outlasts_its_agent_until_…`, and `a_silent_agents_hold_reaches_intakes_that_missed_it_or_have_restarted`.
