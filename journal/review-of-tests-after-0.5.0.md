# Are the changed tests as strict as before?

When a fault test fails, the system is fixed. A test that is itself wrong is replaced by one as strict.
A model reader who wrote none of the changes checked that for every existing test, rig and checker that changed after
de7e1ced, and for each new line of the guarantees and known issues. It read the code and ran nothing.

The last commit that it read is 7abfcff4, together with the signed frames of a65f922c. The page describes those commits.

## Weaker without need

| Change | What now passes unnoticed | What would make it as strict |
|---|---|---|
| `no_over_purge` passes over a held copy that is served as `stale-if-error`. A fault test had failed, and a change to the edge was made and undone. | A confirmed edge may go to a failing origin for a fresh, unpurged copy, at any time. That the edge was unconfirmed in the failed run is only inferred. | Have the reply say that it was forwarded while unconfirmed, and excuse only that. Until then, excuse it only where a fault or a recorded stall may have left the edge unconfirmed at the read's start. |
| `unsure_never_serves` excuses `stale-if-error` on a read that outlasts a split | Little, since a hit had the same excuse. But no doctored record tests it. | Demand that it is the copy which the edge held. Add a record that must fail because its read ends before the heal. |
| The scripted network's limit on a message's size (`network/host.rs`) | Any kind of message may exceed a datagram by any number of appended signatures. | Exempt only a chunk's last piece, and at most four signatures. To need no exemption, leave room for them in that piece. |
| `hostile_messages/chunks.rs` signs every frame truly | Well-formed hostile chunks never come unsigned or falsely signed, though a stolen server can send only those. | Choose at random among true, absent and false signatures. |
| `running` in `tests/caches/rig.py` | Any program but `larkspur` may ignore SIGTERM, even a cache that the module has deadlocked. Only `traffic_manager` was seen to. | Raise unless the program is `traffic_manager`. |
| `every_limit_and_mistake_is_named` | The hourly 429 may come at any of 300 further requests, even the first. It used to come only after 200 tokens had been asked for. | Count the requests, and demand it at exactly the 301st token. |
| `no_over_purge` in `tests/promises/safety.py` | `first_body` is shared by all edges. Two that get one body from a shield overwrite each other's entry, which can excuse a second check. | Key it by edge and body. |
| nginx's tests of HTTP/2 run only when named | They used to run by themselves on nginx 1.29.4 or later. On Debian's nothing changes. | Add them to the topic `nginx` when its version allows. |

## Weaker, and forced by a fix

| Change | The fix | What would make it as strict as it can be |
|---|---|---|
| `node revoke` gets 47 s in `trust_phases.py`, and had 30 | A revocation outwaits serve-stale | The wait is about 17 s, and 27 s at most, so put 30 s back. `revoking_takes_the_bound` still allows 11 s, and should now fail in a timed run of `revoked_in_split`. Let it add the `grace_wait` of the longest setting, and only while a server is out of touch or has new keys. |
| `accepts` and `receipt-time` in the simulator, and `accepts` on real processes, leave out a rebooted bare majority | Such intakes take no token | Neither `refuses` check covers that span, so no checker holds them to the promised 503 within 3 s. Add it to both. |
| `any-majority-serves` demands no acknowledgement until the rest return | The same | Demand that some purge was tried meanwhile, and that each got 503. Silence passes now. |
| `every_intake_loses_power_and_four_return` and `four_of_seven_serve_again_…` | The same | `Run::refuses` takes a timeout for a refusal, and should demand an answer. The first test should also bring the three back and demand acknowledgements, as the second does. |
| `the_rest_go_on_and_have_every_copy_checked` gives up the missing intake | The same | Demand 503 before that. |
| The simulator's `no-over-purge` (`unordered_at_start_us`) | No purge's age is trusted across the end of an epoch | It allows `heard − min(silence.start, arrived)` after the purge, which can reach past the first grant. The fix needs only `max(heard − arrived, at − silence.start)`. Add doctored records on each side of that limit. |
| Tests that demanded a 304 while unconfirmed or swept: `unconfirmed`, `validators` and `outages` in the proxy, the caches' contract, `SweptVarnish`, nginx's fetches, Varnish's child, and `copies_kept` | No validator is sent for a copy that may have missed a hard purge | Most now demand the opposite, as exactly. `SweptVarnish` should also see `soft-purged` on its last read, which shows that the failing origin cost no copy. The simulator's cache still sends validators in both cases, so its `kept` judges a rule that the product has dropped. Have it call `Stamp::usable`. |
| `long_and_empty_messages_…` allows 114 Mbit/s, and allowed 8 | The history's copy keeps up with a burst | Write the limit as a number. It now rises with the product's constant. |
| `forged_frames_die_out_once_their_liar_is_silent` is replaced | Unsigned frames are never applied | The new test is stricter about forgeries. But a frame that is signed and never saved is still applied and passed on. Keep the old test with such frames. |
| A socket that never accepts no longer plays an unguarded cache, and `free_port` repeats no port | A cache that is down holds up nobody, and the agent remembers caches' addresses | A real cache now plays that part, for all three kinds. Add a test of another program on a cache's former port, which the rig now avoids. |

## As strict

| Change | Why |
|---|---|
| The simulator's expected failures search 150 seeds, and had 1 to 60 | Seeds changed, but every former one is kept, and the system must pass more before the bug counts as gone. They show less about how often it misses. |
| The reboot among slow peers is staged, and was seed 8,201,644 of `chaos` | The assertion is the same, with a control and the other safety checks. The old seed could stay as a plain test. |
| `its_hold_outlasts_its_agent_…`, `no_change_is_done_just_after_every_log_is_lost`, `a_copied_disk_undoes_no_change_…`, `logs_that_are_all_lost_…`, `after_a_power_cut_…`, the stacked caches' renamed page, a former publisher's receipt, unanchored bans, `a_push_undoes_no_change_…`, `a_token_makes_none_that_is_wider_…` | Each asserted a bug or a former rule, and asserts the new one as exactly. |
| Restores and new networks run `publisher approve`, and three tests of approval delete the marks | Their assertions are the same, and a new test keeps the marks. |
| `a_read_that_outlasts_a_restore_…` | A copy that is filed under the former owner still fails it. |
| Two tests of revalidation get their 304 from a soft purge | Their assertions are the same. |
| Traffic Server's tests are split by topic | Of 62, 54 are unchanged. Six expected failures now demand as much or more, one shares its set-up, and one names its origin with `same_as`. The script runs every file. |
| The models of repeats, logs and origins | They add damage, a restore and unlimited restarts. Removing `DroppedIsUnread` also lifts `KeptUntilCopied`, but another search shows that the latter alone gives no false receipt. |
| The simulator's audit of dates, its check of false frames, `a_stolen_edge_cannot_empty_…`, and the comparison of patterns with a regex engine | These are stricter. |
| The throttle's fleets on five seeds, the thin sites, a publisher's own bound, the metrics in the runbooks, privacy at nginx, and suites that fail on a skip | These are stricter too. The test of the bound stages a longer fault only if it could not judge, never after a failure. |
| The throttle's expected failure searches 300 seeds in place of one | The assertion is the same, and a new test bounds how often it misses. |
| Pauses, signals and `gates_lost` wait for a condition in place of a set time | Their assertions are the same, or have one more. |
| The harness's wait for publishers, the scripted disk, `fork`, `intakes_that_have_gone_on_stop_…`, the table's store, the record of votes, glued keys, a frame's size in the latency test, and the set-up for serve-stale | They follow a changed interface or set-up. |

## Narrowed promises and new assumptions

| Text | Does it stand in place of a fix? |
|---|---|
| `accepts`: a rebooted bare majority takes no token | No. It is the fix's cost, since those intakes cannot tell a power cut from a booted snapshot. |
| `kept`: one request to the origin, which was one revalidation | No. It is the fix's cost, and is unmeasured. `bounded-staleness` and the network's assumptions still say that such servers revalidate. |
| `receipt-time`: 80 minutes after a restore | No. It replaces a false `done`. |
| `no-over-purge`: the window lasts until an agent's return | **Partly.** It buys a worse bug's fix with a safety promise, and [an exact fix](bugs/a-step-of-wall-clocks-softened-a-hard-purge.md) is known but untried. The text names an intake that stopped. The code and checker also cover one that is only silent. |
| Later sweeps stand in for a second purge | No, where the request is gone. The text should say that they can come four times as late as was asked. |
| After a restore, a cut-off server may go by a lost origin or `serve_stale_s` after `done` | **Yes.** [A fix](bugs/way-back-keeps-origins-done.md) is known, and costs only availability. Its expected failure is missing from the known issues. |
| A revoked shield's address can borrow a label | **Yes.** [Two fixes](bugs/revoked-shield-feeds-its-children.md) were considered, and neither was tried. |
| nginx's default query from an `if` or a `rewrite`, and tags in an unannounced trailer | **Yes.** Each is what remains after a fix. The journal gives reasons for nginx but no attempt, and no reason for a shield's Varnish child. |
| A superseded page returns if no disk takes a write | No. The next process finds the same bytes as after a crash. |
| No majority of bad disks includes an unnoticed old copy | No. It assumes less than before. But "Damaged files are always detected" was deleted with the former text, and should come back. |
| Nothing without the module renames pages, nor does a Varnish `pipe` | No, for a front without the module. For `pipe` it is what remains of a wider assumption. |
| A child's `same_as` is true | No. It replaces a wider assumption, which is now enforced. |
| A listener that accepts nothing for 1 s counts as down | No. It is the fix's rule, but the guarantees do not state it. |
| Servers apply signed frames, which may not be saved yet | No, as to forged purges. A stolen server can still hold up every receipt, and that expected failure remains. |

## Pages that are no longer true

- The README lists Traffic Server's bugs that are fixed. It names none of the open ways above to lose a purge or get an old page.
- With signed frames, the README and the known issues still say that a stolen server can empty every cache.

## What was done about it

These are the remedies in the Python tests. The changed checker judged the seven quick lanes and three shorter runs, at load averages of up to about 550, and found no wrong answer.

| Remedy | Outcome |
|---|---|
| `no_over_purge`'s fallback | It is excused only if a fault or a recorded stall may have left the edge unconfirmed. A busy machine stalls often, so this is strict only on a quiet one. The reply still does not say how it was forwarded. |
| `unsure_never_serves`'s fallback | The copy must be one that this edge got, unless a read of the page there had no reply. It need not be the latest, since reads overlap. Records with another edge's copy, or that end before the heal, fail. |
| `first_body` | It is keyed by edge and body. A doctored record showed the further check that it excused. |
| A rebooted bare majority's 503 | `any-majority-serves` demands some answer, and 503 in each. `refuses` demands each within 3 s, in timed runs. |
| `revoking_takes_the_bound` | It adds the longest grace, only within 130 s of a server's absence or new keys. Two revocations with no absence took under 10 s. Of five with one, three took 20 to 26.5 s, and two missed the 27.75 s under heavy load. It has not been timed on a quiet machine. |
| 30 s for `node revoke` | Not taken. Those two took over 31 s, so 30 s leaves no room under load. It keeps 47 s, and the timed check judges the wait. |
| `running` | Not yet. With the change, no suite that was run to its end met a cache that ignored SIGTERM, but not all were. |
| nginx's HTTP/2, `SweptVarnish`, and another program on a cache's former port | Not done. |

Later, `unordered_at_start_us` took the tighter formula, after the looser one had failed the checker's own test. The scripted network exempts only catch-up messages with at most four signatures. Hostile chunks have true, absent and false signatures, and the test that stray frames die out is back, with signed frames. The excuse for [a held-back read](bugs/checker-blamed-a-held-back-read.md) was read by a second model, which found it no wider than the documented behaviour.

## Second review: the changes after 7abfcff4

Another model reader, who wrote none of the changes, read every test, rig, checker and model that changed after 7abfcff4. It ran nothing, so each risk below is inferred from the code.
The last commit that it read is 3f9425f9. This section describes those commits.

### Weaker, with the system still to fix

| Change | What now passes unnoticed | What would make it as strict |
|---|---|---|
| `a_transit_city_whose_link_carries_twice_the_purges_…` passed, and is now an expected failure. Signed frames broke it. | Any lateness in that city, however long. The known issues say "a second or two", the journal saw up to 4.7 s, and nothing holds it to either. | Fix [the repairs on that link](signed-frames.md#thin-links), and remove the mark. Until then, add a plain test of the same run that demands `is_safe` and `catch-up`, and bounds its tail at the present figure. |

### Weaker without need

| Change | What now passes unnoticed | What would make it as strict |
|---|---|---|
| The lab's `no-over-purge` and `kept` allow a sweep beside a one-way delay of over 3 s (`silences`). Seeds 8201242 and 8301512 pass only by this. | The excuse is sound while the peer is silent, but it lasts for the whole fault. A peer whose reports have long been arriving 4 s late is heard, and answers within the 10 s. A sweep there is the bug that was just fixed, and it is excused. | Count the peer as silent only from the delay's start until that delay has passed once. After that, excuse only a round trip of over 10 s. Test both sides, and keep the two seeds as tests. |
| `test_tiers` runs after the caches' other suites, since it failed `no-over-purge` beside them | Its limits are the same, but its load was lowered after a failure whose [cause is only inferred](bugs/a-starved-benchmark-of-tiers-failed.md). Other checks still run beside it, so it can fail again. | Record the machine's stalls and excuse only those, as `tests/promises` does. Then run it beside the others again. |
| `right_page` excuses a fallback with no request until 5 s after the origin was down | It covers an outage from its first moment, and one of any length, though an edge holds back only after failures. | Also demand an earlier read at that edge or its shield that met this outage. |
| Traffic Server's `…_gives_up_waiting_for_another` releases the first fetch after 0.4 s | The former test could never pass. But this one misses a reader who gives up later, and on a slow machine it passes though no reader waited. | Hold one of the 20 rounds for 5 s. |
| `an_edge_that_starts_in_a_split_…` stops the edge with TERM, and used to kill it | The fix needs that. But no real process now shows a 503 after a crash that left no usable lease. Only a unit test of `KeptLease` does. | Add a case with KILL that removes the edge's file in `/dev/shm`, as a reboot would. |
| `the_longest_wait_of_the_heaviest_connection_…` calls `make_room`, since `trim` is gone | The order of eviction is no longer tested through `displace_greedy`, which took its place. They share `heaviest`. | Run the same case through both, with waits that count as greedy. |

### Weaker, and forced by a fix

| Change | The fix | What would make it as strict as it can be |
|---|---|---|
| `Machines::approve`, `keep_only_the_tables`, `lose_every_disk` and `tests/install/deployed` run `node give-up --unlisted` | A restore holds receipts | Their assertions are the same, and a new test shows the hold. None shows that receipts come by themselves once the wait is over. Add that on a scripted clock. |
| The scripted network and the simulator give every restarted edge its lineage | An address alone proves no process's end | Only one scripted test loses it. Let the simulator's edges sometimes return without their folder. |
| `revoking_takes_the_bound` adds the longest grace | A revocation outwaits serve-stale | It is as the first review asked. In a run with frequent faults, nearly every revocation is within the 130 s. |
| A long catch-up is 393,216 keys, and was 420,864. A chunk's piece may exceed a datagram by four signatures. | Signed frames | The first is exact. The second covers any catch-up message, and could name only the last piece. |
| Checkpoints rest for 9 times their work, not 400 | They stay 5 s apart | It asserts the new rule as exactly. |

### As strict

| Change | Why |
|---|---|
| Former expected failures: read-only disks, the borrowed label, false purges, the reboot among slow peers, a restore's lost origin, and nginx's default query and trailer | Each demands as much or more. The trailer's page is no longer warmed, since it is not kept, and a harmless trailer must be. |
| `forged_frames_die_out_…` | It is split in two. Signed frames keep its assertions, and unsigned ones must have no effect. |
| `one_word_from_the_operator_…` and `the_operators_word_may_go_…` | Their wiped cases asserted the bug. All cases now also say whether a loss is reported. |
| The model of disks | It gains a fault. A disk that is given up may cause an alarm, and nothing changes without that fault. |
| The simulator's `receipt`, `unordered_at_start_us`, its check of applied frames, and its cost of signatures | These are stricter. |
| `no_over_purge`, `unsure_never_serves`, `refuses` and `any_majority_serves` | These are stricter, and have doctored records. |
| Escalation after a shield's refusal, TLS to a shield, Traffic Server's dead socket, ambiguous `PURGE`s, the clocks' leaps, arrival times on every lane, and hostile chunks | They have more cases or assertions. |
| `called_at`, labels' addresses, `came`, `folders`, `batches`, the scripted table, the liar, a frame's size, and more publishers for serve-stale | They follow a changed interface or set-up. The wire's golden file only gains lines. |

### New tests that can fail by chance or under load

| Test | How it fails | The edit |
|---|---|---|
| `test_a_page_with_tags_in_a_trailer_that_was_not_announced_is_not_kept` in `test_children.py` | A shield that is 0.3 s late has the trailer before it replies, and adds `Trailer`. The test forbids that header. | Replace `self.assertIsNone(child.get(self.path).headers["Trailer"])` with `child.get(self.path)`. The last assertion still shows the bug. |
| `a_list_waits_out_what_its_earlier_batches_have_cost` | `--timeout 2` at one intake fails on a stall or a 503 of 2 s. | Use `--purges-per-s 250` and `--timeout 20`. The wait is still longer than the timeout. |
| `an_edge_that_joined_with_a_private_authority_passes_purges_on` | It sends one `PURGE`, and the edge gives the one intake with TLS 3 s. | Send it inside `eventually` until it gets 200. Without the fix it never does. |
| `test_an_error_page_with_a_ttl_leaves_the_copy` and `test_it_stands_in_when_the_origins_name_does_not_resolve` | `wait=connected` passes over a starved agent, and the next read is a hit. | After each of the three purges, repeat the read until it is no hit, and judge that reply. Hits leave the count of requests alone. |
| `copies_that_are_evicted_as_soon_as_they_are_read_…` | Sixty threads make 600 reads. One that takes the disk 2 s, or finds the edge unconfirmed, sends no validator. | Repeat the parallel pass inside `eventually`, until one pass adds 600 conditional requests. Call `until_ready(true)` before each. |
| `after_a_power_cut_each_copy_is_revalidated_once_…` | A sync of over 7 s at the last stop leaves the journal open, so the last scan costs 10. | Repeat the last stop, start and scan inside `eventually`, until the scan costs 0. |
| `test_one_that_loses_the_module_and_is_paused_…` | Its one receipt has 4 s, and the agent's report may not have reached the intake. | Before it, add `eventually("a receipt waits", lambda: self.receipt(1)["servers"].get("unguarded"))`, as its siblings do. |
| `an_edge_that_crashes_in_a_split_goes_on_asking_the_origin` | It waits for any saved table. If a second version comes, that is saved up to 60 s later, and the crash then gives 503. | Stop the intakes first. Then wait until bytes 8 to 16 of the file, little-endian, equal the edge's `table_version`. |
| `one_wrong_wall_clock_…` | Its last purge has one try, and may get 202 or 503. | Put the last comparison inside `eventually`. |
| `a_burst_of_slow_downloads_…` | It reads `disk_reads` once, and slow reads end after their readers have gone to the origin. | Wait for `disk_reads > 3` with `eventually`, before the check of memory. |
| `drops_that_pile_up_while_the_agent_is_away_…` | Its keys are random. Once the drops are applied, the ledger mistakes one of 500 bystanders in roughly one run of several thousand. | Loop `for allowed in [0, 2]`, and demand that at most `allowed` bystanders get `Refetch`. The first pass, which shows the bug, stays exact. |

### New tests that show less than they seem to

Each new test asserts something.

| Test | The gap | The edit |
|---|---|---|
| `an_edge_keeps_to_its_memory_with_12_000_publishers_…` | It is ignored, and allows 15% more than `memory_mib`. It failed at 242 MiB of 192. It passes at 216 after a fix, but also with half the requests. | Run it with the first number of requests. |
| `a_drain_shows_as_soon_as_it_is_in_force` | A `/readyz` that always says 503 passes. | After each undrain, wait for 200. |
| `an_intake_recovers_again_when_the_hypervisor_…` | If the one `status` call fails, `epoch` is `None`, and any epoch passes. | Read it inside `eventually` until it is a number. |

### What was done about it

The new tests that could fail by chance got these edits, and the test of memory has its first number of requests again. The weaker tests are as the review found them.

## Third review: the changes after 3f9425f9

Another model reader, who wrote none of the changes, read every existing test, rig, checker and model that changed after 3f9425f9, and the manual's changes after 5b87baf3. It ran nothing, so each risk below is inferred from the code.
The last commit that it read is "Have the checker expect the sweeps that follow frames lost from most logs".

### Weaker, with the system still to fix

| Change | Commit | What now passes unnoticed | What would make it as strict |
|---|---|---|---|
| `no_over_purge` has a new excuse: three sweeps for each intake after `lost_frames` | Have the checker expect the sweeps that follow frames lost from most logs | With five intakes, 15 checks of each copy at every edge, over eight minutes, even if no second purge was waiting. `kept` promises one request, and names no such exception. No doctored record tests it. | Sweep less, or first narrow `kept`. Excuse only sweeps that an intake has logged, and add a record with one check too many. |
| `no_etag_saves_a_copy_…` lost its swept case. `SweptVarnish` no longer changes the page under its `ETag`. | Sweep a cache that has lost its place, and keep its bodies | An old page outlives a lost hard purge if its `ETag` stays. Neither test was wrong: the promise was narrowed. | Keep the former case as an expected failure. |
| `an_empty_intake_is_refilled_round_a_cut_link` cuts one link. With two it failed in 6 of 8 runs. | Cut one link in the test of refills, and list the stall that two cuts show | That stall, which is listed but has no test. Nor is the reported bug staged, since it needed two cuts. | Keep two cuts as an expected failure. |
| The new test of paused private downloads became an expected failure | Take back the early room for long downloads, which broke off prompt ones | Any number of them may be cut off. Release 0.5.0 did not have this bug. | Fix the edge. |

### Weaker without need

| Change | Commit | What now passes unnoticed | What would make it as strict |
|---|---|---|---|
| `test_it_stands_in_when_the_origins_name_does_not_resolve` waits for its 502 | Mend nginx's purges of bare paths and its failed lookups | A hard-purged copy that stands in for up to 60 s. | Demand 502 of `first_miss`. |
| `no_over_purge` lost `first_body` | Sweep a cache that has lost its place, and keep its bodies | Checks are counted by body. One that brings a new body begins the count again, so any number of those pass near a sweep. | Put it back. |
| `an_empty_intake_is_refilling_for_as_long_as_…` is gone | Send intakes' questions round a cut link | `status` exits 0 while a running keeper has not answered. | Keep that case, with only the history's questions dropped. |
| `a_removal_outlasts_a_short_silence_…` sleeps for 2 s, since no note is saved to wait for | Call no refused purge done, and read lists of tags as before | On a slow machine the request comes after the silence, and nothing is tested. | Wait for a sign that the intake has the request. |
| `after_a_power_cut_each_copy_…` and `copies_that_are_evicted_…` retry for 90 s, as the second review advised | Keep new tests from failing on a busy machine, and record their review | A doubt that outlasts one more clean reboot, and validators that are lost in only some passes. | Retry only after a slow sync or read was seen. |
| The model of logs counts a damaged frame, and an owed sweep, as a known request | Act on three things that a starting intake's log shows; Count a sweep that is owed in the model of logs | `owes_sweep` is one flag that is never paid or lost, and it excuses every later state. The model does gain damage to every log. | Keep the debt in each log, with an action that pays it. |
| `Trailers` reads a tagged page once before its purge, not three times | Drop a Traffic Server copy whose trailer has tags | A page with an announced trailer that is stored at its second read. | Read three times. |
| The late range's origin now sends `Accept-Ranges` and an `ETag` | Mend the edge's handling of replies that it does not store | The former expected failure's own case, with neither. By the code it would pass. | Run both. |

### Weaker, and forced by a fix

| Change | Commit | What now passes unnoticed |
|---|---|---|
| `repeat_the_revocation_and_approve` gives up a dead edge by name if it is listed | Give up a remembered edge by name in the tests of approval | An edge that is wrongly listed, in any test that calls it. Only the case with a surviving disk needs it, and that should assert the listing. |
| The harness deletes `history/fleet` when it stops | Keep silent servers in sight, and make the live page say only what it knows | No former check is lost, but a second run in that folder never starts on the saved list. |

### As strict

| Change | Why |
|---|---|
| Former expected failures: the history's purge of everything, the audit record, many tags, a silent city, lost and old disks, Traffic Server's trailer, and a few edges' queue | Each demands as much or more. The queue must stay short in 16 seeds of 16, not 9 of 12, though the search of 300 seeds is gone. |
| A shield that regains a page | Three tests count its requests or check its validators, and allow no more than before. |
| A former shield that was passed over | It asserted the bug. It now demands 501, and no request to the origin. |
| `test_nothing_that_vcl_appends_…` and `test_no_reply_gets_the_transform_…` have other configs | They still reach the same paths, and new tests cover configs like the former ones. |
| The keeper's stand-in | The keeper is cut off from everyone, and the intake that took the purge is killed. |
| `right_reply` | The excuse for upgrades is gone. After the loss of every disk it demands the 404 that the manual states. No real run has tried that. |
| `receipt-time`, `in-force`, `copies-kept`, strangers' hosts, the pinned seeds, the simulator's limits, and the models of networks, graces, departures and origins | These are stricter. So is the ignored test of memory, which fails its new limit: 204 MiB against 201. |
| The second review's other edits | They are as it asked. |

Since that review, the swept case of `no_etag_saves_a_copy_…` is an expected failure, and the test of refills cuts both links again. In the model of logs each log owes its own sweep, until an action saves it. The search fails if a restart or the sweep's sealing ends that debt.
| Catch-up beside the push, changes of voters, a false claim, the transit city, ranges, a slow start, `called_at`, and the live page's rig | They were moved, or follow a changed interface or set-up. |

### Narrowed promises and new assumptions

| Text | Does it stand in place of a fix? |
|---|---|
| A hard purge beats an unchanged `ETag`, "unless the intakes have lost that purge and a sweep stands in for it" | **Yes.** It takes back a fix, to keep bodies. `never-lost` now rests on the origin there. |
| The loss of most disks, or a bookmark that is ahead in silent streams, revalidates copies that it used to drop | **Partly.** It mends `kept`, and brings these faults under that exception. The journal says that such a bookmark can skip a hard purge which the logs still hold. The manual does not. |
| Frames that a majority has lost cost every server sweeps | No, it is a fix's cost. But only the developers' pages say so, and `kept` still promises one request. |
| A restore loses the record of `Idempotency-Key`s | **Yes.** It has an expected failure, and no fix was built. |
| `called_at` must name every server behind an address | No. It replaces a wider assumption, but the guarantees do not state it. |
| `give-up --unlisted` covers only servers that no running intake lists. A silent server stays missing until it is given up. | No. These are the fixes' rules. |
| A drained server's new name must be drained before any restart | **Partly.** A restart still ends the drain. |
| `explain` reads 25 pages, for about 6 s, and 32 KiB of tags | No. It now warns at its limits. |
| Records outlast their retention after a long stop or a leap of clocks | No. It is the fix's cost. |
| Fastly's SDKs cut a tag at `#` | No. The intake never sees the rest. |
| New refusals: a path that ends in `&`, parts of tags, a renamed and piped read, a former shield's child, and operators' tokens in plain HTTP | No. Each replaces a missed purge or an exposure. |

The assumptions on a Varnish `pipe` and on a former gate are gone.
The known issues no longer say that a page with an unannounced trailer breaks off at a child, though the journal says that it still does for readers who join its fetch.

For a while `SweptVarnish` demanded that only one of 19 pages kept its body. It now demands that of every page that was read while the cache was confirmed, and there must be some.
`Cache-Status` says `soft-purged` either way. So the test freezes the agent, which then renews no lease, and takes a hit just after the reads as proof.

## The fourth review

A model that wrote none of the changes read every test, rig, checker and model that changed after 47a62030, and the manual's changes. It ran no test, so each risk below is inferred from the code.
The last commit that it read is "Read the table's version where the status has it".

### Weaker

| Change | What now passes unnoticed | What would make it as strict |
|---|---|---|
| `the_history_survives_the_wiping_…` waits for two copies of each record, and no longer sleeps for 3 s | A copy that takes up to 60 s. The test of cut links still allows only 10 s. | Bound the wait at those 10 s. |
| The expected failure of paused downloads is split, and all its files now state a length and come after every head | Downloads that pause one after another from one address, which was the former order. The passing test has 10 from one address, and 15 still fail. | Keep the former order as a case. |
| `SweptVarnish` counts only pages that were read while the cache was confirmed | A cache that is unconfirmed for 18 of 19 pages. It also no longer demands a validator on the check that fails. | Demand `If-None-Match` of both requests for each counted page. |
| The ignored test of memory waits out a 429 | Refusals, if it still makes 39,000 purges a second. Its limit is stricter, at 100% of `memory_mib`. | Nothing, unless a 429 is a bug there. |
| The unit test of `regsub` no longer demands that a rewrite of `^http:` is revalidated | Whole fetches of pages whose header is only rewritten. The fix forces this, and the modules' guide says so. | Tell a replacement from an addition. |

### As strict

| Change | Why |
|---|---|
| The tests of restarts and of the checker are split into several files | The same 59 tests of caches run with the same bodies. The checker's tests lose no line, and `run` names every new file. |
| Traffic Server's two tests of joiners became `Joiners` | It has their cases, and more kinds of reader. |
| `no_over_purge`, the model of logs, the rig's wait for a process to end, the unresolved name, `Trailers`, the late range, the two cut links, and the two tests of the disk that retry | These are stricter. |
| The tests of ambiguous purges, of a hung origin, of VCL's additions and of deep folders | They have more cases. |
| The scripted network's lineage, `copy`, `send_signal`, `build_library`, `await_copy_in_london`, the tests of headroom and of `explain`, and set-ups that an expected failure now shares | They follow a changed interface or set-up. |

### The third review's remedies

These were made: both swept cases as expected failures, two cut links, the 502, `first_body`, both retries, the debt in each log, three reads, and both late ranges.
`kept` now names its sweeps, a doctored record has one check too many, and the known issues list the joiners who are broken off.

| Not made | What still passes unnoticed |
|---|---|
| Excuse only the sweeps that an intake has logged | Three checks of each copy for each intake after `lost_frames`, whether or not any swept. |
| Fix the edge's paused downloads | It is partly fixed. One address's are still cut off, and the fix brought a bug of its own. Each has an expected failure. |
| Keep `an_empty_intake_is_refilling_for_as_long_as_…` | `status` exits 0 while a running keeper has not answered. `status-exits-0-beside-a-cut-link.md` still names that test. |
| Replace the sleep in `a_removal_outlasts_a_short_silence_…` | On a slow machine it tests nothing. |
| Assert the listing in `repeat_the_revocation_and_approve` | An edge that is wrongly listed, in any test that calls it. |
| Start a second run on the saved `history/fleet` | The harness still deletes it. |
| State the assumption on `called_at` in the guarantees | Only the README's known issues gained it. |

### Narrowed promises

| Text | Does it stand in place of a fix? |
|---|---|
| `kept` allows one more revalidation for each sweep for a second purge that may be lost | **Yes**, in place of fewer sweeps. The third review offered either. |
| The exception for an unchanged `ETag` now covers purges on missing disks, on a fork's abandoned branch, or discarded while the server was off. A fork no longer "gives no wrong answer". | **Yes.** One case was fixed, and the rest are wrong answers with three expected failures. |
| A server may apply a stream's purges again, which removes later copies. One with no landmark empties its cache. | No, it is the cost of that fix. But `kept` lists neither exception. |
| Long downloads that begin together can hold nearly all of a publisher's share, not three quarters | **Yes.** It describes a bug that a fix brought, and that was neither mended nor undone. |
| A one-time link's first reply of over 1 MiB is kept for only 2 s more than twice its latency | **Partly.** The limit was 2 s and unstated. A slower refusal still loses the link, and no expected failure shows it. |
| A given-up server of 0.5.0 must be upgraded or rebooted before it starts | **Yes**, though that release cannot be changed. It has no test. |
| Plain HTTP takes operators' tokens from the address in `listen` too | No. It states what the code did. |
| With no heading, a sheet's URL is purged both ways | **Partly.** It replaces a known issue, and can still purge a key that nobody meant. |
| A first file needs an approval once its keys are a day old | No. It is a fix's cost. |
| The modules revalidate no object whose header VCL rewrites, ignore a joiner's conditions, and override Traffic Server's waits for a transform's lock | No. These are fixes' costs. |
| The guide no longer says that nginx revalidates an unconfirmed copy | **Partly.** The text was out of date. The whole fetch is a known issue, after an attempt that served purged pages. |

No limit of `fast` was changed, but `long-split` now misses it on 120 servers, and has no expected failure.
Nor have the old `HEAD`s at nginx children, the old 304s at Traffic Server children, or ESI pages that lose a fragment in a crowd.

### Tests that could fail by chance or under load

All have had their edit since. The first one's was taken back: that hit comes only after about 30 s, so the edit always failed.
That test is now `test_a_head_gets_a_hit_in_the_end_…`. It does not show that the hit comes as soon as the body has ended.

| Test | How it fails | The edit |
|---|---|---|
| `test_any_reader_gets_a_hit_once_the_body_has_ended_…` | It has one fetch, and a moment of doubt can lose that copy for good. | Try a new page if 5 s bring no hit. |
| `test_an_esi_page_that_joins_a_fragment_…` | All five tries may outlast the frozen agent's lease. | Go on until five have counted. |
| `copies_that_are_evicted_…` | A stalled pass skips writes, so the next lacks copies with no stall to excuse it. | Retry on a new rig. |
| `after_a_power_cut_each_copy_…` | A late read or a moment of doubt in its last scan. | Retry if the edge has counted either. |
| `known_issue_a_restore_on_the_first_day_…` | Its one purge may get 202 or 503, and then it passes. | Repeat the purge, and count 202 as the bug. |
| `a_stop_waits_for_a_keeper_whose_disk_is_slow` | Its one search gives each intake 3 s. | Search inside `eventually`. |
| `known_issue_a_crash_just_after_one_variant_…` | A slow stop loses the copy before the crash. | Wait for both writes. |
| `known_issue_many_downloads_of_one_address_…` | One stall can take the whole pause, so nothing is cut off. | Sleep in eight steps. |
| `an_empty_intake_is_refilled_round_a_cut_link` | Its one purge needs a detour within 5 s. | First wait until `status` exits 0. |
| `an_approval_ends_no_wait_for_lost_leases_…` | A late load of the first file may pass for the edge's report. | Wait for a version that is more than one higher. |
