# A review of changed tests

A model reader that wrote none of them reviewed the changes to existing tests and checkers in `29644f18~3..63c9420b`,
and one earlier change. The rule: a failing fault test's limits, timing, workload and seed may not be changed, and a
test that is itself wrong may be replaced only by one as strict.

It read the diffs, and ran and changed no test. It took commits for renames or moves by their subjects and skipped them,
as it did the changes to the emulator, the harness and the simulator's process.

## Weakened

| Test | What was lost | Remedy |
|---|---|---|
| `thin_sites_…` (47122903) | Helsinki left both assertions. The known issue names it only in a comment, and fails for other sites anyway. The same edit swapped `run.is_safe()` for `run.report.is_safe()`, so it no longer asks for no warnings from the harness, nor that each safety check passed. The commit mentions neither | Restore `run.is_safe()`. Give Helsinki an expected failure of its own |
| The throttle's fleets (723cb719) | Fresh seeds became seed 1. No test was failing, and no limit moved. But fresh seeds had just found the queue's bug, which seed 1 would have had one chance in thirteen to find. The new comment says that a sound controller misses in some seeds, which nothing has shown | A fixed list of many seeds |
| Five edges at a queueing origin (91d9b96f, e13b1f06) | The known issue is honest: same limits and workload, a failing seed, and listed for users. But five edges now have no test that must pass after the first 30 s, and the expected panic comes before the check of recovery | Also require most of a fixed list of seeds to pass |
| `privacy` in upgrades (0de1a515) | No server that the upgrade checked before is lost. But the new nginx was left out, where its config could have been mended, and the filter drops every guarded cache in any run | Mend the config, or leave out only the forwarding headers' cases |
| Traffic Server's global Lua script (4723aa49) | Both refusals rightly went with the refusal itself. The remap script has a stricter test in their place. The global script now starts, and nothing checks its page | Add it to `Transforms` |
| `the_example_alerts_and_the_guide_…` (41a5eb2f) | Slight. It reads only `monitoring.md` of the manual, though `runbooks.md` has a `larkspur_` name too | Read the runbooks too |

## Looser, with cause

Each of these accepts something that it did not, because the documented product may do it.

| Check | Reason | Reservation |
|---|---|---|
| `right-reply` allows a 404 (0de1a515) | Only from an intake not yet upgraded, for an upgraded one's purge. A unit test holds each boundary, and `recall` now asks about purges from during the upgrade | The check had found a real wrong answer. The manual was changed to admit it in the same commit, so this is a narrower promise, not a wrong test |
| `no-over-purge` allows a late sweep (8cfe247b) | One revalidation for each sweep and copy, and never a dropped body. A unit test shows that one too many, or one too late, fails | It counts a sweep for every intake that lost power, whether or not it swept |
| The same for restarts in `mixed` (read before it was committed) | As above, and only where the restarted intake may have lacked a majority. It has a unit test | It infers a sweep and does not see one, so a needless sweep in that window passes |

## Sound

| Test | Reason |
|---|---|
| `proposers_behind_choked_…` (0ef7e4b9) | Same limit, fault and load, and listed as a known issue. Only that limit's message counts, so a failure of safety still fails it. It no longer bounds how slow changes get, and stops at the first slow seed |
| `rival_changes_…` (0ef7e4b9) | Sixty seeds include the former five, under the same limit |
| `revoked-edge-has-no-hits` (77dc483e) | A 200 is judged as before. Refusals alone can now satisfy it, but the report counts them, and `an_edge_that_knows_it_is_revoked_…` became stricter (d7206ee0) |
| Bystanders at ready edges (a4cf3fe6) | The assertions are the same, and waiting cannot bring back a lost copy. The read itself had been replacing it |
| `copies-kept` in upgrades (461acf2d) | New coverage. The documented order still needs hits, and the other two the same body. It does not check that a copy is revalidated only once |
| `await_disk` (a9b4acb9) | Still waits for two syncs. Returning early could only lose copies, which fails the tests that count them |
| `test_a_lua_transform_in_a_file_…` (4723aa49) | It waits for no hit, since that page is no longer stored. It was an expected failure and must now pass, as must three others |
| The reader who gives up waiting (c87472fe) | The same assertion, in up to twenty rounds |
| The history's warning (00b65e7a) | The timing changed, but the test raced with itself. The wipe and both assertions remain |
| `table_load.py`, `check.py` and the runners (77dc483e, 7383da10) | More evidence, and the same verdicts and exit codes |
| `grace.rs`, `lost_files.rs`, the swarm's `region.rs`, the proxy's `rig.rs` | More cases, or new fields |
| `test_stacked.py` (b39dd2b6) | The old tests are as they were. The new one asserts that an old page is served, as a stated limit and not as a known issue |

## A fix, read before it was committed

`shm/src/inbox.rs` now sums a weight for each pending purge, so that a lone one does not doubt every key in its cell.
It is sound. The low half counts, and the high half wraps without touching it. One pending purge matches its own key
exactly, and two or more match every key, as before. The file's magic already differs from 0.4.0's.
