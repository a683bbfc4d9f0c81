# An intake that returned from a split said `done` too soon

**Found** by a model tester of the core, on real processes.

**How it showed.** An intake and an edge were cut off, and an origin changed. A request waited for a receipt at that intake, which healed first. It said `done` 0.4 s later, while the edge served the former origin's page.

**Cause.** The daemon tells from its own table whether a publisher's origin has changed. But the protocol raised `done` from the peers' reports alone, which come sooner than the table.

**Fix.** An intake calls no purge done until it has installed the newest version that the purge's votes showed. One of those shows every change that was acknowledged before the purge.
That holds for the timer too, and for the history, which reads the same positions. Comparing the table with the version that is done was weighed. It would take `done` back for a moment at each change.

**Cost.** An intake that is behind on the table gives its receipts later by as much.

**Test.** `an_intake_calls_no_purge_done_while_it_lacks_an_earlier_change`, in `crates/protocol/tests/scripted`.
