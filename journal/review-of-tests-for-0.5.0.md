# A review of the tests that changed for 0.5.0

This is a model's review, and that model wrote none of the changes. It read the diffs since 7ca5a55e of the tests, the unit tests, the model checker and the lab's checker.
Where it doubted a replacement, it ran the old script on the new code. The rule is that no fault test is loosened, and that a wrong one is replaced by one as strict.

## Weakened, and restored

| Test | What was lost | Now |
|---|---|---|
| The model's `NEVER_SKIPPED` | No earlier opening counted as covering a frame, so the model was safe without `ClaimSyncedFirst` | Only one of another branch is exempt. Passes |
| All scripts of routes | A fan-out of 12 in place of the default | Pass with the default |
| `a_city_that_has_room_only_…` | 10 s in place of 26 | Checked in each of 26 s. Passes |
| `a_large_stream_goes_only_down_the_tree` | Deleted | Passes |
| `a_longer_path_is_not_taken_…` | It counted parents, which a thin link no longer changes | Also reads the link's events. Passes |
| `readers_go_on_sharing_…` | `Retry-After: 7` | Both 7 and 0. Passes |
| `jitter_is_not_taken_for_a_queue` | Counted parents too, and so passed unchanged | **Expected failure:** the idle link has a measured capacity after 356 ms |
| `sparse_traffic_survives_…`, `a_small_stream_pays_…` | Deleted with the direct push, though users can see both | **Expected failures** |
| `a_heads_gossip_does_not_grow_…` | 40 and 160 cities in place of 15 and 60 | Both. The old sizes are an **expected failure:** 98 and 135 asks |
| `snapshots_of_former_voters_…` | It allowed an emptied cache | An **expected failure** beside it |
| `a_snapshot_whose_clock_goes_back_…` | The check that no ID is given out twice | An **expected failure** beside it |
| `readers_soon_leave_a_silent_origin_…` | 64 pages in place of 4 | Both. Four pages are an **expected failure** |

The reviewer had read the change to `NEVER_SKIPPED` and let it pass. The test that removes the rule caught it.

## Weaker, and left so

| Test | What was lost | Why it stays |
|---|---|---|
| `a_quick_origin_gets_twenty_…` | The case of 503, which now fails. Its replacement bounds only the third second | A busy machine would make an expected failure pass |
| `an_intake_on_a_thin_link_…` | The intake feeds all nine cities at first, where it fed six | Fan-out is now a price. The fault's limit of three in 3 s stands |
| `a_parent_that_is_in_doubt_…` | A long stall counts as two changes of route | Only a counter differs |
| The unit tests of planned trees | No script checks the bound on fan-out, or that no site's death cuts another off | Their code is gone. The new routes deserve such tests |
| The bounds on parity for a thin city | One is gone, and one is now on all pushed bytes | `crates/push` tests that a full link gets no sums |
| `a_checkpoint_writes_only_…`, the checkpoints' budget, `a_gate_that_runs_short_…`, `commits_are_spaced_…` | 400 bytes for 300, 400 s for 100, 21,000 copies lost for 15,000, and 250 commits for 125 or 84 | They state the costs of designs that changed on purpose |
| The model's `POSITIONS_UNIQUE` and `IN_EVERY_MAJORITY` | They hold within a branch | The model dropped an assumption for it. With no skip they are as before |

## As strict, or stricter

- The last resort for a stall is gone, and its scripts and the lab's checker now forbid it.
- Five expected failures became ordinary tests with the same checks. Two in the simulator try more seeds.
- `TrustDelayedConfirmation`, `a_gap_of_many_epochs_…` and `a_far_transit_citys_head_…` changed only how they reach their situation.
- `a_jittery_transit_city_…` checks each purge's latency in place of the route. Four of five cities now keep that parent.
- The hung spool, the gate's index, ledger and resizing, and Varnish's cookies have replacements that show the same situations.
- `fast` follows a server's own floor only in `large`, where it also stops excusing distant purges.

## Read for safety

No bug was shown in short asks and grants, the proof after a crash, or the 64-bit tag. The tag is cut after the cipher, so GCM's weakness with short tags does not apply, and `docs/security.md` describes it truly.
Two doubts come from reading alone:

- **An edge keeps an offer of a lease while its lineage is in doubt,** and a later vouch for the forgotten frames would end the doubt. An intake of the old branch can vouch until its own lease runs out.
  A script with 18 timings did not reach it, seemingly because couriers leave an intake whose pulse has stopped. A stolen courier might. Dropping such offers would close it.
- **The proof after a crash takes one boot ID for one machine.** A clone of a running machine shares it, so a restart in the clone would end the wait for the original.

The simulator's own changes to links and processors were not reviewed.
