# An intake of 0.4.0 denies the IDs of an upgraded one

**Found by** `tests/promises/run --released`, in both orders that restart intakes one at a time: 18 of 1,616 replies and 20 of 1,474 were a 404 for an acknowledged purge.

**Cause.** Three new intakes of five go on as a bare majority, so they begin branches, and their IDs name those. An intake that still runs 0.4.0 cannot check such an ID, and says that there is no such purge.
It hears nothing from the new ones either, so it could never have said `done`.

| Option | Verdict |
|---|---|
| Hide the branch where 0.4.0 takes it for part of the position | Every ID would keep that shape for good, to turn a few seconds of 404 into a wait that cannot end |
| Leave the branch out of the ID | [Receipts for repeats](a-missing-request-passed-for-a-finished-one.md) need it |
| **Stop every old intake before starting a new one** | Chosen. It is what "together" meant in the steps, and it also spares every cache a sweep |

Whoever takes another order gets nothing stale and loses no purge. The checker now allows that 404 only from an intake that is not yet upgraded, for a purge that an upgraded one acknowledged.
In return, every intake must afterwards say `done` for a tenth of all purges from during the upgrade, where it was asked only about those from before.

**Since closed.** Such a majority now [takes no token](a-bare-majority-took-a-revoked-token.md) until the rest are upgraded. One run of each order from 0.4.0 had no 404, among 649 and 774 receipts, and the checker allows none.
It had also called it wrong that a new network denies a lost one's IDs, which the manual promises. It now demands that.

## nginx lost a third of its copies

The same check had only built-in edges, so nothing showed that nginx keeps its disk cache under load. With an nginx added, 7 of 20 untouched copies were fetched again: exactly those tagged by `Cache-Groups`.
This release reads `"hat"` both with and without its quotes, and 0.4.0 kept only `hat`. So [each such stamp seemed to lack a tag](an-upgrade-kept-misread-copies.md).

A purge of the quoted form always names the bare one too, so a stamp may now lack it. I first dropped the quoted form from every page, which broke the rule that a page and a purge with the same text have the same readings.

## What each order costs

Five intakes, six built-in edges and one nginx on loopback, under load, on a crowded machine. Two runs of each, by `tests/promises/drive.py --upgrade ORDER`.

| Order | No purge acknowledged for | Servers give no hits | nginx's copies |
|---|---|---|---|
| All intakes together, then servers | 2.3 and 2.4 s | From 9 s after the intakes are told to stop, until 0.3 to 1.5 s after their own restart. They ask origins | Stay hits |
| Intakes in turn, then servers | 3.4 and 3.6 s | From 7.3 to 7.6 s after the third intake is, until 0.2 to 1.4 s after their own restart. They ask origins | Each is checked once |
| Servers, then intakes in turn | 3.4 and 3.6 s | From their own restart, until 3.7 to 4.7 s after the third intake's. nginx asks its origin, and built-in edges answer 503 | Each is checked once |
