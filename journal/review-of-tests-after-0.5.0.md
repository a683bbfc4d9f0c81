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
