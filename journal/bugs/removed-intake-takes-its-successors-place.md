# A removed intake takes its successor's place

**Found by** a model tester of the operator's procedures, in 3 of 3 runs.

**Steps.**

1. Start intakes in london, chicago, tokyo and oslo. Run `larkspur intakes remove chicago`, and wait for that process to end.
2. For 12 s, start it again every 2 s if it is not running, as the packaged unit does until it is disabled. It stays up, unlisted.
3. Run `larkspur intakes add chicago=127.0.1.9:7400 --timeout-s 15`, with nothing at that address.
4. After 10 s, read `larkspur intakes list --json`.

Chicago is `voting` at its old address, on its old data folder. The command said "has caught up, and votes" and exited 0, but for one run in which it exited 2.

**Control.** With the old process left off, the old address does not vote (one run).

**Cause.** The city gets its former index, and `Roster::standing_of` does not compare addresses. So `chore` in `crates/lease/src/steward.rs` promotes the joining member wherever it is heard from.

**Fix.** A process that sees its city joining at another address stays unlisted, even after that successor votes. The others promote a joining intake only at the address that the operator gave.

**Cost.** An intake that was added with a wrong address must be removed and added again.

**What remains.** If the old machine is started again after its successor votes, it looks like a replacement, and takes the place whenever that successor is down.

**Test.** `a_removed_intake_does_not_take_the_place_of_one_that_is_added_in_its_city`.
