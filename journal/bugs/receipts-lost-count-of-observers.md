# Receipts lost count of observers

**Found by** a model tester of the pilot, in two ways. Two more were known, and reading the code showed the fifth.

**Seen.** A receipt was `done` with no `observing`, while such a cache served the old page.

| When | Cause | Fix |
|---|---|---|
| The cache had stopped before its agent, and started alone | A goodbye with no cache dropped the server | An observer stays until it is retired |
| Every intake had restarted | A change of mode did not have the list of servers saved | It does |
| An intake was cut off for the agent's whole life | The others' count only relabelled servers that it listed | A receipt gives the highest count |
| An intake heard reports, but no heartbeats | The count went with those | It is appended to each report, on which `done` rests. None means zero |
| An autoscaled observer's agent was dead for 80 minutes | Silence retired it, though it passes its health check | It does not expire |

Having a leaving agent make its gate enforce would have mended the first too, but a pilot would then go cold at an upgrade.

**Cost.** Leaving a pilot takes `larkspur node retire`. Reports gain a byte or two during a pilot. Intakes of this release and of 0.6.0 do not take each other's counts.

**Tests.** Those about observers in `crates/protocol/tests/scripted/counts.rs`, and `a_silent_autoscaled_server_that_observes_is_missing_like_any_other`.
