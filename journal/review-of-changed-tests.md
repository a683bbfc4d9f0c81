# A review of the tests that changed after 0.2.0

When a fault test fails, the system is mended. A test that is wrong, or that tests a deleted mechanism, may be replaced by one as strict,
and someone who did not write the change checks it. This is that check, for 51850c5 to f2aea5e and [from there on](#from-f2aea5e-on). It is a model-written review.

**Method.** The authors' list of changes was compared with the diff. To find what it left out, the names of all tests were compared (1,300 before, 1,423 after),
and so were the bodies of the unit tests that kept their names. Nothing was built or run: every finding comes from reading, and no planted fault confirms it.
New tests were read only where they replace old ones.

**Result.** No limit of `saved`, `never-lost`, `bounded-staleness` or `receipt` was widened in either checker, and the lab's lost their excuse for misdating.
No lease or receipt scenario lost its assertion. The first three changes below can hide an old copy.

## Weaker than they need be

Worst first. A star marks a change that its author did not list, or listed with a smaller effect.

| | Test or rule | What it now lets through | Strict form |
|---|---|---|---|
| 1* | `lab/sim/src/audit.rs`, and `review` in the protocol's `tests/network/promises.rs` | Both judged the one date of a purge. They now judge `heard_by`, and nothing in the lab judges `drop_by`. A hard purge that is dated too early acts as a soft one, and the lab's origin never gives a wrong 304, so no simulated run can fail for that, even with true clocks. `outages.rs` and `clocks.rs` bound `drop_by` only from above, since a difference of times stops at zero. `DatePurgesEarly` moves both dates. Only the estimator's unit tests and the outside checker are left. | Demand that `drop_by` is not before the request's arrival, less what the edge's and the intake's clocks erred, and so with no excuse when they are true. Assert it in `doubt` too. Plant a fault that moves only `drop_by`. |
| 2 | `test_varnish.py`, `test_a_hit_that_the_vcl_kept_from_the_gate_is_refused` | The second read had to get 503. Now any read within 60 s may, so a minute of unchecked hits passes. The reason, one ban at `vcl.use`, explains misses and no hits. | Until the 503, every 200 must have made a request to the origin. |
| 3 | `clocks_chose_a_check` in `tests/promises/safety.py` | It was widened for bodies 15 to 35 ms too old. It adds up both clocks' errors in either sense, from 30 s before the purge until at least 10 s after, for a prompt purge too. That is up to 1 s for each node in `slewed_clocks`, and 150 s or more in `racing_clocks`. The guarantee was weakened with it: "unless a clock is wrong as well". | Count only errors that make a purge look older, and only from the edge's last contact with that intake until it had the purge. Report the oldest body excused. The report's words, "the node's own clock", are wrong for it. |
| 4* | `calls`: `long_and_empty_messages_cross_a_lossy_link_encrypted_and_paced` | It lost the assertion that no datagram holds the URL. Encryption moved to `questions.rs`, which has no test. `stolen_edge.rs` shows that an intake refuses unsealed questions, but never looks at an answer, or at `explain`'s questions to an edge. | Record a question and its answer, to an intake and to an edge, and search both for the URL. |
| 5 | `CacheAudit::judge` skips a frame that it has seen | Only liars need that. But it holds in every run, and the set outlives the process, so what a restarted agent applies again is no longer judged. | Skip only when the run has liars. |
| 6 | `on_a_link_too_thin_…`, and `may_be_given_up`* | Keeping the cache is the new rule, so the test rightly changed. But the checker still excuses a last resort on any thin link, and `guarantees.md` still says that reading ends after 60 s, which `a_cache_is_kept_for_as_long_as_the_reading_goes_on` contradicts. | Excuse it only where the link lets no progress through for 25 s. Rewrite that row. |
| 7* | `HAND_OVER_US`, from 2 s to 7 | It is said to excuse only an era. But through `halt_us` it also takes 5 s from what `refuses` examines, and `Meter::resumed` believes a restarted agent about 5 s more of frames. A simulated edge still stops within 2 s. | Use 7 s for intakes and eras, and 2 s for edges. |
| 8 | `may_suspect_freeze` in `not-hiding` | It leaves out every read for 1 s after any forward step, and chaos draws steps from 100 ms. The product reacts only above 250 ms, and promises about half a second of revalidation. | Excuse only `Unconfirmed` reads, after a step of over 250 ms. |
| 9 | `checked_once` in the outside `no-over-purge` | It does not count. Any number of revalidations pass until 10 s after the purge, however short the absence was. The lab's form does refuse a second. | One for each copy and purge. |
| 10* | `a_source_that_gets_nothing_for_itself_takes_the_last_resort_on_time` | The backlog fell from 20 MB to 4, and the 200 ms delay went. At the default rate that should pass well within the limit's 2 s of slack, so a source that took relaying for its own progress would pass. | Keep the relaying going for 25 s, with a thin rate. |
| 11 | `members_get_a_purge_that_their_restarted_head_has_skipped` | 700 ms, not 450, and a chunk is allowed. The mechanism is gone and 700 ms is inside the promise, but it is a real loss of speed. | None without that mechanism. |
| 12* | `a_former_feeder_is_soon_sent_nothing_from_other_cities`, and the test above | They look for or drop `PUSH`. The direct push has become a kind of its own. | Name both kinds, or turn the direct push off. |

`stopped-clock-600910.toml` passes even before its fix, as [its entry](a-checker-that-hides-nothing.md) says. It guarded nothing, and has given way to `slow-restart-1103005.toml` and `old-reading-1101027.toml`, which were reduced on a build that they fail.

## Justified by a deleted mechanism

| Tests | What went | What holds the behaviour now |
|---|---|---|
| Rotation of the packet key, in `service` and `operate` | Three-step rotation | `revocation.rs`, and `rekeying/schedule.rs` for no lost message |
| `streams/clock.rs`, `marks_are_written_with_a_new_epoch`, the log's age of marks, lateness in `wire/`* | Safety that rested on stored and relayed clocks | `dates.rs`, and three scenarios in the simulator's `clocks.rs`. See 1. |
| `sifting.rs`, `slow_relays.rs`, held keys, `key_filter.rs`, the roster's two tests | Sieves and relays | Nothing is left out of a catch-up. A slow member has a new test. |
| `catch_up_sources.rs`, two tests in `catch_up.rs`, the units of the carousel, its transport and its window*, hostile chunks | The carousel | The new `catch_up_sources.rs` and `bulk/tests.rs`. Hostile chunks must now also be taken. |
| `a_former_grantor_…`, `lease/grants.rs`, the model's chains and releases | Leases through heads | `couriers.rs`, `granter.rs` and `own.rs`. The model still shows that each rule is needed, the witness too. |
| The model's restart of another intake, with 3 messages and not 4 | Nothing, but intakes may now leave too | 4 runs only with `--ignored`. This is the least well justified: the old search, without leaving, could stay beside it. |
| `city/failures.rs`, `health.rs`, `a_lull_in_the_direct_push_…`, `a_busy_parent_…` | Spares, witnesses, blame and suspicion | Tighter for purges: 35 ms at any single death, where a head's had 160. A take-over has 2 s, not 1, and a new parent 700 ms, not 300. |
| `sparse_traffic_survives_…`*, `a_large_stream_…` | Two settings | The same limits, through the direct push |
| The unit test in `city/lag.rs`* | The former measure of lag | New figures for the new one. `city/stalls.rs` is unchanged by it. |
| `large_frames.rs` | Frames without proofs | The edge must empty its cache once, and the changelog says so. Receipts are still judged. |
| `a_city_that_was_frozen_…`*, `a_long_outage_that_the_parent_shared_…`*, `with_deposed_head`* | A second server that was a plain member | They look at the third server, since the second is now a feeder. |
| `events.rs`, `table/receipts.rs`, `small_mtu.rs`, the bench's placement | Grantors, counts by city, large asks, whole cities on one machine | The same verdicts, in the new terms |
| A cut of one way under 3 s, in the wait for an era | Nothing: the checker's model was wrong | It excuses only a refetch, and has cases on both sides of the limit. |
| The lab's `may_be_checked_once`, and `renewed_after_a_purge` | The promise changed | A second check, a dropped body and a connected server each still fail. |

## As strict, or stricter

| Area | Changes |
|---|---|
| The lab's checker | No excuse for misdating, or for a refusal after an absence. A pause excuses its own length. The checker states its own limits, and names what it did not examine. `fast`'s and `refuses`' new cases. |
| The outside checker | 0.5 s of doubt, not 2. A limit after no reply. No excuse for a child in a long catch-up. The history after an upgrade. |
| Exit codes | `bench.rs`, `contract.py` and `test_tiers.py` assert no safety violation, which is all that exit 0 meant. |
| Old seeds | Each is a pinned file, with the same assertions. |
| Vendors and lists | The Cloudflare prefix and the sheet's column were the faults. `purge_all` with the soft header* gained a case. |
| Caches | `test_every_slice_is_purged` moved, and is skipped on an nginx without that module. `explain` waits for the edge, and matches a reason. `test_vcl_can_add_…`* gained a case. A killed suite now fails. |
| The log | The changed byte visits both slots, and a new test loses each block. |
| Trust | Secrets are never in the clear, though that test no longer shows that its search can find one. The test of structure bans generators in place of the library. `forged_cut_and_oversized_…` starts confirmed. |
| Setup only | `quorum.rs`, `spreading.rs`, the baseline of role changes, how a head is found, the renamed test of couriers, the tick in `repair.rs`'s unit test*, and a first count for the metrics' names* |

## What the outside checker does not examine

`tests/promises` examines all eleven promises in part or whole, and `table`, `revocation` of tokens, `in-force` and `receipt-time`.
CI runs only its safety checks and recovery. Speed, `not-hiding`, `catch-up`'s time and two lanes need `--full`, and upgrades need `--released`.

| Promise | Not examined from outside | Where it is |
|---|---|---|
| `saved` | The sync before the reply, and a real power cut | The simulator; real machines |
| `never-lost`, `no-going-back`: no clock excuses an old copy | An intake's and an edge's clock that both err in one split. The phases still avoid it, and the README still says that the guarantees except it. | The simulator |
| `bounded-staleness` on a frozen machine | All three signs that end a lease. A frozen edge is excused for all the time that its clock lost, even once it is connected. | `crates/clock`, scripts, the simulator |
| `receipt` | That none is `done` while a cache is unguarded | `tests/caches` |
| `no-over-purge` | That a copy is checked only once. Duplicated datagrams. | The lab's checker, for the first |
| `fast` | Stalls, starved machines, and that a stall delays no other server. The floor, and the last server. | `sim`, `bench` |
| `not-hiding` | A route through six cities. The cost of a forward step of a connected edge's wall clock. | The simulator |
| `catch-up` | Backlogs with holes, thin links, retention, a missing spool, full caches | Scripts, the simulator |
| `accepts` | Back-pressure above 50,000 purges a second | The simulator |
| `bounded-cost` | Loss in one region not slowing another. Memory and digests are the edges' own word. | The lab's checker |
| Guarantees under Varnish and nginx | One copy under many spellings, and configs other than its own | `tests/caches` |
| Beyond the assumptions | Two racing clocks, a lone intake, failed syncs, a changed origin, a wrong 304 | Scripts, the simulator; the last only by a body's age |
| An edge that lies costs only time and fetches | All of it: false frames, leases and progress | The simulator's `liars.rs`, `couriers.rs` |
| An edge cannot vote, found an era, change the table, read the history or speak for another | All of it | `stolen_edge.rs`, `trust.rs` |
| Revoking an edge: its steps at 3, 5 and 8.7 s, with no other edge losing a hit | All of it. No test revokes an edge in a split or under a load of purges, and then judges receipts. | `revocation.rs`, `test_tiers.py` |
| Someone on the path cannot forge or replay | All of it | `service`'s `datagrams.rs`, `couriers.rs`, `tier` |
| URLs, tags and token hashes are never in the clear between nodes | All of it | Hashes only. See 4. |
| Admin signatures, `purge_from`, TLS, file modes, no secrets in logs, limits on ports | All of it | Not traced one by one here |

Of these, the first to add are two wrong clocks in one split, a lying edge, and a revocation during faults. Each can end in a stale read or a false `done`, and each rests on code that is new since 0.2.0.

## What became of each finding

The tables above describe f2aea5e. Every strict form below is in force, and was read again and run.

| Finding | Now |
|---|---|
| 1 | The audit and the scripts judge `drop_by` from below, and `DropBodiesEarly` is caught. The product failed that twice, and [was mended](no-clock-of-its-own.md). |
| 2 | Until the 503, every read must be a 200 that made a request to the origin. |
| 3 | Only errors that make a purge look older count, and only around the time out of touch. The report gives the oldest body excused. |
| 4 | The tests in `service`'s `questions.rs` search each datagram of questions and answers. The same search finds the URL in a call that is not sealed. |
| 5 | Mended, undone by 950e1cb, and mended again. See below. |
| 6 | A thin link excuses a last resort only below 0.1 Mbit/s for 25 s, with cases on both sides. The guarantee is rewritten. |
| 7 | A graceful stop has 7 s for intakes and in the wait for an era, and otherwise 2 s for edges. |
| 8 | Only unconfirmed reads are excused, and only after a step of over 250 ms. |
| 9 | One check for each copy and purge |
| 10 | The relaying now outlasts the limit, and the script asserts that it does. |
| 11 | 450 ms again. The product meets it. |
| 12 | Both scripts name both kinds of push. |

## From f2aea5e on

The same method, also model-written. This time the strict forms were run.

### The checker's widenings

| Change | Verdict |
|---|---|
| 950e1cb: a repeated frame is judged only by its dates | **Too wide, and narrowed.** The reason holds within one process: a repeat shows nothing of when the cache first had the frame. But the set of applied frames outlived the process, so an agent that was confirmed before it had applied a frame again was not judged. And a chunk worker's repeats were not judged at all. The set now ends with the process, and only runs with liars skip a repeat. The simulator's tests pass, and so do 120 `chaos` seeds, with no failure in the 570 or so more of a sweep that was cut short. |
| After a restart, `drop_by` is excused by older clock errors, and by any intake's | **Accepted.** It is zero with true clocks, and never excuses `heard_by`. So it can hide an old body only if the origin also gives a wrong 304, which the guarantees except. It is wider than it need be, since it adds up every intake's gain, and no test shows where it ends. |
| A full disk counts as missing before an era | **Accepted.** It excuses one refetch, and only if a majority has room and has waited 20 s. It has a case on each side. It follows the product and not physics. |
| A purge counts as kept away until its intake acknowledges again, for 30 s at most | **Accepted.** It excuses one revalidation, and has cases on both sides. |
| The only intake's receipt may wait while it hears no edge | **Accepted.** Its racing clock no longer excuses a false `done`, which is the better trade. |
| 736ea6f: a restarted edge counts as connected only once it can reach an intake itself | **Accepted.** The guarantees already assumed it, it excuses no old copy, and it has cases on both sides. Such an edge is no longer held to `fast` in a partial split. |
| d7fd317: `least_majority` | **Too wide, and [since mended](bugs/saved-counted-too-few-voters.md).** Once an intake has been removed, `saved` demands the smaller majority for the rest of the run, even after it is added again. Its disk counts as spoilt as well. The simulator should record the number of voters with each acknowledgement. The model of rosters and the outside lane `intakes` do count the voters of the time. |

### Tests

| Tests | Verdict |
|---|---|
| `a_server_that_asks_for_the_secrets_gets_no_answer` | **Weaker, and mended.** Large tables moved to the bulk transport, and it tried only the request. It now forges the fetch too, and looks for pieces. |
| `a_relay_can_change_no_byte_of_a_table` | It covers only a change that fits one datagram, as before. No test alters a table that goes in pieces. |
| `a_feeder_that_carries_nothing_…`, `leases_cost_a_member_…` | **Looser, with the mechanism.** The first receipt may take 500 ms more, not 40, and later ones 20. A far member has up to 88 exchanges in 5 s, not 55. No promise moves. |
| `a_steady_flow_that_pauses_while_its_path_shrinks_…` | **Gone with its rule.** A path that shrinks in a short pause now loses messages until a probe times out. The guarantees allow about a second. |
| Eras on empty or old disks, in `recovery.rs`, `eras.rs` and `missing_intake.rs` | The promise changed: such a disk makes no majority, which is safer and less available. The scripts keep their bad disks by hiding their age. |
| `an_edge_that_is_a_little_behind_…` | It waits 62 s, until changes are trimmed. So nothing asserts that a far-behind edge gets a snapshot sooner. That is only cost. |
| An edge with another list of intakes | It now follows the network's, by design. An intake with another list still has no vote, and another fingerprint key is still not heard. |
| The units of both windows | They went with their rules, and those of `bulk/pace.rs` grew. Whole transfers on thin, lossy and stalling links replace them. |
| The only intake's clock, demands by links, bookmarks, the model's leaping clock, the caches' restarts | Stricter |
| The floor of the pace, the sources of a feeder's host, the bench's placement | Each changed with its rule. What feeders send in a catch-up is now bounded more tightly. |
| Empty messages in the test of trains | Justified: every message has a first byte. |
| The outside checker's `upgrade-keeps-purges` and `no-over-purge` | Each was wrong once, and its own author changed it. See [the last runs](independent-check.md#the-last-runs). |

## From 0.3.0 on

Also model-written, from the diff of 8ad45fd to 1be685b and its authors' lists. Nothing was built or run. No seed changed, and no limit of either checker.

### Looser

| Change | Verdict |
|---|---|
| bcbd38e: `has_fresh_keys` in the simulator and the lab | **Looser for time.** A deployed network's first receipts now wait 9 s, which is over a publisher's own bound. The lab skips that wait, so no check of `receipt-time` sees it. It excuses no early `done`, and a script in `networks.rs` covers the wait. |
| `test_a_purge_ends_a_download_unless_…` | **Two cases gained, one workload lost.** Its first slice used to be a hit. No test now purges in the middle of such a download. |
| `a_file_cut_short_drops_nobody_until_…` | **Was slightly looser, and is tightened.** It had stopped asserting that the message counts the removals. It now asserts both the count and the cause. |
| 5c82ff0, from before 0.3.0: five tries for a receipt's `understood` | **Looser.** It cannot hide a lost record or a receipt that is not `done`. But it hid a look-up that gave up too soon, which 93f8b44 has since mended. One try should do again. |

### Changed with the rule

| Tests | Verdict |
|---|---|
| 267a362, from before 0.3.0: `had_by` in `no-over-purge` | **Accepted.** It excuses only a refetch of a moved host, for the time that the edge's own clock lost, and has a case on each side. `thin_links` moved to a lane that changes the table, which is stricter. |
| `forget_network` in `purges_reach_an_edge_that_remembers_…` | **Accepted.** A new network may repeat positions, so the checks of IDs and versions begin again. Its limits stand, the edge still owes every purge, and `id.rs` shows that public IDs differ. |
| The frozen edge and the host that moved back | **Accepted.** It lost the warning for a host that is only taken out, and keeps its last read. A change of origin now holds receipts, which a new test asserts. |
| `last_file.rs`'s two tests, and `is_fresh_from` | **Accepted.** They went with their mechanisms. A test of processes crashes an intake just after an edit. |
| The table's stored form, and 32 bytes more for a revocation | **Accepted.** The change now carries the hash. The released bytes are still read and compared. |
| nginx's file from 0.2.0 | **Accepted.** The old test asserted the bug. The new one demands the new page with no purge. |
| A body that breaks off at the shield, new since 0.3.0 | **Accepted.** The first read may be whole or fail, and never be a part. |
| A frame of an unknown epoch, a quiet stream's last frame, the pattern `/a_(b)/.*`, two refusals' wording | **As strict.** Each still expects one exact result. |
| `fields_that_a_later_release_appends_…` | **As strict.** Unknown fields now follow a report's own two. The released bytes are unchanged. |
| The model's `is_everyone` and `recovered` | **As strict.** They follow the product's rules, and no property or bound changed. |

### As strict, or stricter

| Kind | Changes |
|---|---|
| Stricter | The horizon under a racing peer, signatures that cover the path, IDs that name the network, more members' headers, a renewed authority, the largest roster and era, a frozen cache, a restart with no seed, and nginx's purge location as the manual has it |
| Setup only | `one_disk_trial`, the network in packets, disks and forgeries, new arguments, moved helpers, ports and subnets, the lab's revoked tokens, and an upgrade from 0.3.0 that keeps its keys. Copies that commands edit go through the product's own call. |
| A wrong first form | The new test of crowded headers sends 55 lines and not 56, which Varnish 8 fails alone. Its author saw it still fail on 0.3.0. |

Since then the download's cases with a cached first slice are back, and the upgrade check tries each receipt once.
