# An intake that missed a server's return to observing counted it as applied

**Found by** a model tester of observing. Reading the code then showed the second case.

**Seen.** An intake was cut off for the 3 s in which an agent gives notice. After the heal its receipts counted that server as `applied` for up to 16 s.
If the agent had died meanwhile, they counted it as `barred` for good. Either way the receipt said `done` with no `observing`, while the cache served old pages.

**Cause.** Short asks do not say who a server is, so the intake went by the last full one, however long it had heard nothing since. And intakes pass on a server's word only as it comes.

**Fix.**

- Every ask in the notice is a full one. So a gap of under 3 s, on the server's own clock, cannot hide it. After a longer gap an intake takes no short ask of an agent, and calls for a full one.
- Intakes tell each other how many observers they know of. A receipt moves servers from `barred` to `observing` until it has as many. An intake already says `done` only after 400 ms in touch with a majority.
- The shortcut for a city in which all is well now ends when its first server would count as silent, and not at the next count.

| Option | Why not |
|---|---|
| Say `observing` in every ask | It adds to every ask of every fleet, and does nothing for a dead agent |
| Repeat each observer's last word, as for an unguarded cache | A pilot has thousands of observers |
| Call for a full ask from built-in edges too | They never observe, and an intake that had stalled would get thousands at once |

**Cost.** One full ask for each agent after a cut of 3 to 10 s. Longer cuts already had that. For a few seconds after a pilot ends, a receipt can call a dead server `observing`.

**Left.** The count was not part of the majority's answers, and only relabelled servers that the intake listed. [Both have been mended](receipts-lost-count-of-observers.md).

**Tests.** `an_intake_that_missed_a_return_to_observing_…`, and the rules `GapNeedsFullAsk` and `TakesOthersCount` in `lab/model/src/observing.rs`.
