# A review of the tests that changed for 0.5.0

When a fault test fails, the system is mended. A test that is wrong, or that rests on a deleted mechanism, may be replaced by one as strict,
and someone who did not write the change checks it. This is that check, from 8a9fe682 (0.4.0) to de16ce8e, and [from there on](#from-de16ce8e-on). It is a model's review.

**Method.** The diff of the checkers, scenarios and fault tests was read, and compared with the authors' lists. So were the names of all tests (2,164 before and 2,010 after, with 456 gone),
and the bodies of the unit tests that kept their names. Nothing was built or run, so every finding comes from reading.
The deleted tests of two-tier configs, of merging files and of the register were judged by their names and successors only.

**Result.** No limit of `saved`, `never-lost`, `bounded-staleness`, `no-going-back` or `receipt` was widened in either checker. No pinned seed or built-in scenario was edited.
One replaced test waited in a way that hid a fault (1), and one limit was raised (2). Most other weakening is what the new designs ask for.

## Weaker than they need be

Worst first. A star marks a change that its author had not listed.

| | Test or rule | What it now lets through | Strict form |
|---|---|---|---|
| 1* | `forget_epochs` in `bare_majorities.rs` | It waits 10 s for each forgotten recovery, where `forget_eras` waited 100 ms. That is the time that `epochs_to_skip` needs. Skips add up, and that function does not: a recovery of 3.5 s uses 24 epochs, and two outages of 40 minutes use 9,760 where a disk of 80 minutes skips 7,360. So with true clocks an unnoticed old disk can open an epoch below one that an edge holds. The model assumes this away. | A skip that covers any sum of earlier ones. The old wait, and a case with two long outages. |
| 2* | `the_push_and_its_repair_make_way_on_a_link_that_catch_up_fills` | Renamed, with 18 s for the same backlog and link in place of 14, since the push now keeps its copies. It gains a limit on late pushes, and the push is meant to go first, so it is a trade. But that limit skips the first 2 s after the heal. | Record the loss of speed. Judge the push from the heal. |
| 3 | `intakes_that_lost_a_revocation_…`, `an_edge_that_returns_after_…`, and `salvage.rs` | An edge that had seen a revocation used to bring it back. Now it only stops purges, and in a network that was ever restored and approved it does not even do that: a token whose revocation is lost later works until an operator acts on the alert. `approval.rs` asserts this only for the edge of the lost network, where it is right. | Tell the two reports apart, or give it an expected failure. |
| 4 | `nor_does_it_when_every_folder_is_put_back_from_a_copy` | Beside a running edge the revoked token never worked. Its successor does not try the token until the alarm is up. It is beyond the assumption on disks, but 0.4.0 prevented it, and on the same boot the records of votes show every folder to be old. | Await an approval from the start when the disks are known to be old. |
| 5 | `generate.py` | With a shield, no reader names another publisher's host, since the shield would ask that publisher's origin. That is a hostile reader's first try. Only a test of `shm` now covers it. | Keep those reads, and demand that no other reader gets their page. |
| 6 | `receipt-time` | In a run with any fault it skips every later receipt of a publisher whose origin has changed, for good. `origins.rs` asserts the times in six set cases, and its chaos seeds are judged for safety only. Seed 154 of that scenario is reported to break `no-over-purge` and `kept`, and has no expected failure. | Skip only until the change is done, and bound that by the wait for origin leases. Pin the seed. |
| 7 | `in-force` in `tests/promises` | A command that is refused as frozen is passed over at any time after a power cut, so a table that never thaws passes this check. | End the excuse once the missing intakes have been back for a few seconds. |
| 8* | Eight pinned seeds with `leave` | Their files are the same, but `leave` now keeps the record of votes and the clock. Those that were pinned for a restart without proof may no longer reach it. | Run them with a reboot too. |
| 9* | The model of networks | It lost former voters, moves, the purge, and the property that the intakes can go on. The scripted tests have these cases, but no search does. | Put the liveness property back. |
| 10 | `may_be_dated_on_arrival`, and its twin in `tests/promises` | Unchanged, but the product is now stricter. They still let a child drop any body from a split, so only a unit test guards that fix. | Excuse only a body that the shield can have had before the purge. |
| 11 | `a_new_networks_first_receipts_are_true_under_a_short_bound` | It was an expected failure on time. Now it asserts no time at all, where the guarantees say 10 s. | Assert 10 s. |
| 12 | `kept` | It allows a copy as many checks as there have been faults anywhere, so in chaos it hardly bounds them. `no-over-purge` does. | Count only faults that can reach that server or cause a sweep. |

Two names claim more than their tests show. `a_snapshot_that_is_booted_undoes_no_revocation` and `a_copied_disk_undoes_no_change_…` show that the revocation *returns*, and the token works until then.

## Weaker, as the designs ask

| Change | Why it stands |
|---|---|
| An unguarded cache holds receipts only while its agent reports it, and not once it has moved to other ports | `done` rests on leases, and the health check covers the rest. The successors assert the end of the hold, and that the check fails |
| No copy of a folder is found by its birth time, and no bare majority waits for half of the fleet | Those guesses were to go. After a reboot a copied folder now serves its older table, where it used to wait |
| A built-in edge that starts in a split refuses | It has no origin lease. `copies-kept` is judged on its neighbours |
| A file that is refused revokes nothing, and an edit by hand no longer races commands | Nothing is merged. The refusal and its alert are asserted |
| The tests of Varnish and nginx as shields, of eras, of the census, and of live peers of earlier releases | Their code is gone. `compare.py` states the users' side as a property, without expiry or concurrent reads |
| Bare majorities are tried on old disks, and no longer on empty ones | An empty disk never counts, which a test shows. Their waits fell from 45 s to 15, against a product's wait that fell from 20 s to 3 |
| Admission's test of heavy publishers has a rate of 20,000, not 50,000 | The rule that it tested is gone. `a_fleet_with_thin_links_…`, which judges the effect, was left as it is, failing |
| The excuses for a sweep | They cover a check and never a dropped body, but for a clock that stands still. Their span is wider than an era's, and most cases at its edges lost their tests |

## As strict, or stricter

- No last resort is excused after a power cut. A bare majority has 7 s in the lab, not 30, and service must be back in 20 s from outside, not 60.
- `receipt` also judges former origins, and a planted fault shows that it can fail. The excuse for a shield's body is gone.
- `kept` is new, and the hit ratio now counts cut-off servers. The kept ratio no longer falls for a 304, which is what its name says, so it cannot be compared with 0.4.0's.
- The meter pools every pair that a server's own figures count. That can only add slow pairs.
- The history's test of tenures lost only the peer of 0.3.0.
- Five expected failures became ordinary tests of the same case or more: two feeders on a thin link, a far intake after a split, a publisher's bunches, a former owner after a restore, and a child's evicted copy.
- The gap of `the_fresh_frames_of_a_long_gap_…` is built differently, with the same limits, and has a twin for stale frames.

## The new assumptions

| Assumption | Could a system prevent it? |
|---|---|
| No freeze without a sign; no clock that gains and loses in one split | No. Both tests now bound the harm |
| No snapshot of memory runs on out of every informed peer's reach | No |
| An old disk in a bare majority is found out; no majority of former voters starts alone | Not while a power cut must end in 7 s. The table freezes, and the heal is tested |
| The wall clock of such a disk has not gone back | **Yes.** Eras needed no clock. It has no test, contradicts "any stepping of clocks", and understates the case (1). It is an open bug |
| A backup was pulled | Yes, by an approval at every first start. [That was weighed](restores.md), and the test shows the remedy |
| Clocks at a restore are later, or an edge is in reach | Not without letting an edge go back to an earlier network. It costs only time |
| A node that missed an edge's revocation reaches an intake | Only by hearing nobody until then. The behaviour is as before, and costs only fetches. It is a case of the listed issue of stolen edges |
| Readers follow the health check; no edge of 0.4.0 lingers; no two edges share keys and address | Not without a list of all servers |
| A purge by tag names a tag of every version | No. The purge does not match the old version |
| A child's backend is the table's origin | In part: a child could skip the shield for any other backend. As it is, the operator must see to it (5) |
| `purge_at_edges` | It is off by default, and tested both ways |

## From de16ce8e on

This covers the commits up to 592fa4fa, again by reading. Rows 4 to 12 above are still open.

| Change | Verdict |
|---|---|
| Skips of epochs add up (1) | Mended for forgotten outages of up to a day. The test waits 100 ms again, and a unit test has the two long outages. Longer ones and a clock that has gone back stay an assumption with no test, although eras prevented both |
| The 18 s of (2) | [Recorded](congestion-control.md) as a trade: 16.1 s, where it took 10.8. The budget of late pushes is now of those judged. The first 2 s are still left out |
| A restored network's own loss (3) | Mended. It stops purges again, and both orders are tested |
| `receipt-time` at a network's only intake | Wider: half a second for the first ask, no server that is leaving counts as heard, and a change of bound counts over the whole wait. Such an intake has no second clock until an edge asks, as the guarantees say, and each edge of the excuse is tested. The miss that remains has an expected failure |
| `a_fleet_with_thin_links_…` | The system was changed, and the test was not |
| `test_the_cookie_of_a_304_…` | Weaker. A 304 now shows as a hit, so a config that takes cookies off hits takes this one from its own reader too. No other reader gets it, which is still asserted |
| `compare.py` and the properties of tags | Stricter. Each has a new kind of case |

## From 7ca5a55e to 64d2b089

This is a model's review, and that model wrote none of the changes. It read the diffs since 7ca5a55e of the tests, the unit tests, the model checker and the lab's checker.
Where it doubted a replacement, it ran the old script on the new code. The rule is that no fault test is loosened, and that a wrong one is replaced by one as strict.

### Weakened, and restored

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
| `an_origin_that_is_down_…` | 5 s in place of 3, and the case of 4,000 edges | **Expected failures:** it can take 4 s, and quiet edges send more than probes |
| The recovery of 4,000 edges | Deleted | Passes |
| The throttle's crawlers and dead paths | Two minutes in place of 30 | Pass for 30 |

The reviewer had read the change to `NEVER_SKIPPED` and let it pass. The test that removes the rule caught it.

### Weaker, and left so

| Test | What was lost | Why it stays |
|---|---|---|
| `a_quick_origin_gets_twenty_…` | The case of 503, which now fails. Its replacement bounds only the third second | A busy machine would make an expected failure pass |
| `an_intake_on_a_thin_link_…` | The intake feeds all nine cities at first, where it fed six | Fan-out is now a price. The fault's limit of three in 3 s stands |
| `a_parent_that_is_in_doubt_…` | A long stall counts as two changes of route | Only a counter differs |
| The unit tests of planned trees | No script checks the bound on fan-out, or that no site's death cuts another off | Their code is gone. The new routes deserve such tests |
| The throttle's fleets with an origin that queues, and 4,000 edges under 429 | One expected failure stands for each group of cases | They fail for the same reasons |
| The bounds on parity for a thin city | One is gone, and one is now on all pushed bytes | `crates/push` tests that a full link gets no sums |
| `a_checkpoint_writes_only_…`, the checkpoints' budget, `a_gate_that_runs_short_…`, `commits_are_spaced_…` | 400 bytes for 300, 400 s for 100, 21,000 copies lost for 15,000, and 250 commits for 125 or 84 | They state the costs of designs that changed on purpose |
| The model's `POSITIONS_UNIQUE` and `IN_EVERY_MAJORITY` | They hold within a branch | The model dropped an assumption for it. With no skip they are as before |

### As strict, or stricter

- The last resort for a stall is gone, and its scripts and the lab's checker now forbid it.
- Five expected failures became ordinary tests with the same checks. Two in the simulator try more seeds.
- `TrustDelayedConfirmation`, `a_gap_of_many_epochs_…` and `a_far_transit_citys_head_…` changed only how they reach their situation.
- `a_jittery_transit_city_…` checks each purge's latency in place of the route. Four of five cities now keep that parent.
- The hung spool, the gate's index, ledger and resizing, and Varnish's cookies have replacements that show the same situations.
- `a_transit_city_whose_link_…` and the sparing of origins by 4,000 edges became expected failures with their limits unchanged.
- The tests of paths take the largest whole message from the tag's length. Both sides of the boundary and the 576 bytes are still checked.
- `fast` follows a server's own floor only in `large`, where it also stops excusing distant purges.

### Read for safety

No bug was shown in short asks and grants, the proof after a crash, or the 64-bit tag. The tag is cut after the cipher, so GCM's weakness with short tags does not apply, and `docs/operators/security.md` describes it truly.
Two doubts come from reading alone:

- **An edge keeps an offer of a lease while its lineage is in doubt,** and a later vouch for the forgotten frames would end the doubt. An intake of the old branch can vouch until its own lease runs out.
  A script with 18 timings did not reach it, seemingly because couriers leave an intake whose pulse has stopped. A later one did, with both branches at work: `a_vouch_for_forgotten_frames_…`. Such offers are now dropped.
- **The proof after a crash takes one boot ID for one machine.** A clone of a running machine shares it, so a restart in the clone would end the wait for the original.
  It does, as `a_restart_in_a_clone_…` shows. No better proof helps: the clone also has the running process, whose own asks and goodbye speak for the original. So it is an assumption, and the staleness bound holds without it.

The simulator's own changes to links and processors were not reviewed.

## From 0f6cc485 on

This is a model's review too, by one that wrote none of the changes. It read the diff of every test, model, checker and scenario that was changed or deleted, and ran single tests.
No safety limit was widened, no pinned seed or built-in scenario was edited, and no passing test became an expected failure.

### Weakened, and restored

| Test | What it let through | Now |
|---|---|---|
| `a_wall_clock_that_no_majority_outvotes_…` | An expected failure was declared an assumption. But in its case the clock steps back from a peer that agreed with it, which a system can see | The clock's own earlier reading breaks the tie, and the old assertion passes. The assumption stands for a lone clock, or most clocks |
| `four_thousand_quiet_edges_do_not_spare_…` | An expected failure became a test that demands the miss | It is an expected failure again. Its entry measures a price, and proves no limit |
| `sees_a_fork` (42a59da0) | Every case got 20 s for 15, though only a new one needed that | The old case has 15 s again, and passes |
| `a_doubt_is_dated_no_later_…` | It no longer showed when a retired gate's lapse begins | `a_retired_gate_counts_a_grace_…` does |

### Weaker, and left so

| Test | Change | Why it stands |
|---|---|---|
| A checkpoint cut by 9 bytes | It may keep every copy, where it kept none | The file can hold an earlier save. No copy may be stale, and a deeper cut must keep none |
| `a_lone_frame_leaves_at_once_…` | Five packets for four | A cost that was chosen for the tail. The losses and the deadline are the same |
| `a_copy_that_was_fetched_in_a_split_…` | It asserts the check that it called a bug | Only a clock could spare that check, and the guarantees let none decide it. It now also asserts that the body stays |
| `readers_of_a_few_pages_…` | It asserts the wait that it called a bug | A slow origin that succeeds may not be refused, and until it answers it is the same as a silent one |
| `failures_that_no_trait_explains_…` | It allows 13 s of lost requests on average, and over 30 s on 8 seeds of 200, where it allowed none | None is impossible, since only a lower load tells such failures from overload. The new limits are what the code does today, and not the least price |
| `…however_its_latency_rises` | Unchanged, but its throttle has no timeout, and an edge's now has one | `so_does_one_that_is_slow_…` has the timeout, with replies of up to 25 s |
| The tests of signed commands | Gone with the signatures | Their successors try a stolen edge's keys as tokens. Nothing stops a replay but TLS |
| A list on standard input, and an empty list | No longer all or nothing, and no longer refused | Both are meant. The old cases run on a file |
| Traffic Server's forms of two shared tests | Its second reader comes after the first has the lock, and only its first is served stale during a revalidation | The other caches' forms are unchanged, and its page states both limits |

The model of origin leases now puts an old disk back only to the moment of the ask, and has no search with both an old disk and two changes of voters. The scripted seeds have both.

### Read for safety

Two wrong answers were found, and each was shown by a script before it was mended. Both have one story: two of three intakes save a purge, one dies, the other comes back on an old disk, and a sweep covers the purge.
Each new feature had taken progress past a position to mean that its frame was had. Neither model has sweeps.

| Wrong answer | Fix | Test |
|---|---|---|
| A hard purge was done for a publisher that serves stale, while a cut-off edge could still fall back on the swept copy | A swept copy has no fallback. `a_sweep_allows_a_fallback_only_on_errors` had pinned the bug, and is replaced | `no_copy_is_served_stale_once_a_sweep_…` |
| A receipt covered a second purge that was not yet due | [The marks keep what sweeps have covered](purging-again.md#a-sweep-over-a-request) | `one_that_a_sweep_has_covered_…` |

Nothing was found in the knowledge of origin leases, the names of branches, or proposals that carry other intakes' requests. Two limits come from reading alone:

- The table remembers 65,536 requests. An intake that stalls for most of its 50 s of patience, while others make over 1,300 a second, could make a carried request twice.
- A restore forgets a `serve_stale_s` that was set after the backup, so receipts do not wait for an edge that has been cut off with it.

### Two tests that had each failed once

| Test | Cause |
|---|---|
| `purge_takes_its_host_…` | Its client's connection runs on another thread, so the intake's refusal could end the stream before the empty body was sent. A pause of 200 ms there gave the same error. The client now allows for it |
| `a_confirmed_revocation_holds_…` | **Not found.** An intake's port had refused a connection, with nothing logged. It passed 200 runs at loads of 100 to 330. The port is bound before the intake can be ready, and in that test only a signal closes it without an error. So a signal from outside is likely, but not shown. A failing test now says how each daemon had ended |

## What was put back after the release

| What had been lost | Outcome |
|---|---|
| The token before the alarm, on folders that are put back (4) | A new test tries it from the first moment, with no edge left, and passes. |
| Another publisher's host through a shield (5) | Back in `generate.py`. Seeds 1 to 240 pass. |
| `receipt-time` after a change of origin (6) | It skips receipts only until the change is done. It does not bound that wait, which the set cases do. |
| `in-force` after a power cut (7) | The excuse ends when the missing intakes are back. No timed run has tried it. |
| The pinned seeds with `leave` (8) | They also run with `kill`, and pass. |
| Liveness in the model of networks (9) | Back, and it holds in all three searches. |
| A new network's first receipts (11) | They must be done by 10 s, and are. |
| `copies-kept` in upgrades | A copy that was checked is read again, and must be a hit. In two upgrades from 0.4.0 all 80 such reads were. |
| A limit on changes beside choked links | 4 s, which no expected failure excuses. Twelve seeds gave 0.6 to 1.8 s at p95. |
| 14 s for catch-up beside the push, and its first 2 s (2) | Both still fail, and are expected failures beside the present test. |
| The 503 in `a_quick_origin_gets_twenty_…` | It still fails, and is an expected failure. It tries up to 300 times, so that a busy machine does not hide it. |
| Fan-out, and a city's death | Each has a script in `routes.rs`. Among 60 cities the intake feeds 11, and no city over 8. Fan-out is a price, so the limit is 18. |
| Sweeps in the model of graces | Added. It breaks unless a sweep ends the grace. |
| An old disk with two changes of voters, in the model of origin leases | Tried, and not kept. With a voter replaced, the search had not ended after 200 s. With two removed, `done` is false once the only voter returns on an old disk, which is a majority of bad disks. |

Not tried: rows 10 and 12, the five packets, the 13 s, the budgets of checkpoints, the gate and commits, the cookie of a 304, and Traffic Server's two tests.
The outside checker still infers sweeps, and lets refusals alone satisfy `revoked-edge-has-no-hits`.
