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

**Fix.** An intake whose disk has served before stays unlisted when its city is added again at another address. Its log keeps the former roster, so the next process does likewise.

**A first try** let an intake join only at the address that the operator gave. Seed 10 of the simulator's random faults showed that this locked out the replacement of a joining intake.

**A second fix.** One that restarted after its successor had voted still took the place while that was down. The successor's higher mileage made its disk pass for an empty one.
So did one that was down through both changes, or that restarted after the roster had grown. The intake now goes by the mileage that it started with, and takes a new address under other voters for a successor's.
It stores that finding in its log, in place of the former roster. A replaced machine that returns after any change of voters therefore needs an empty folder too.

**What remains.** The old machine can still take the place if it runs 0.5.0.

**Tests.** `a_removed_intake_does_not_take_the_place_of_one_that_is_added_in_its_city`, `a_removed_intake_that_starts_again_…` and `a_joining_intake_may_be_replaced_at_another_address`.
