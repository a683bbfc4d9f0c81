# A review of the tests that changed just before the release

A model that wrote none of them read each test that was changed or removed from `50856c7e` to `642d25a0`. It asked whether
each is as strict as before. It read the changes, and did not run the tests.

## Weaker

| Test | Change | Verdict |
|---|---|---|
| Every simulation that is short of processor time | The prices in `lab/sim/costs.json` were measured again. A server's turn costs about half as much, some work costs more, and intakes now pay for witnesses | Easier for servers, though no assertion changed. The two tests below that were given fewer cores make up for it. The others were not recalibrated |
| `kept` and its kin in `tests/operations/page_checks.py` | If any follower saw a sweep, a copy that was read while its cache observed is excused by any earlier loss or emptying | Weaker than when it landed, though the suite is new. The promise excepts sweeps, but the excuse does not ask when the sweep came. `test_check.py` shows that it still fails with no sweep |
| `rows_pass_to_and_from_release_0_5_0` | Removed | The form that it tested was removed too. Only a peer of 0.5.0 sent it, and it was never stored |

## As strict

| Test | Change |
|---|---|
| `known_issue_servers_that_have_no_memory_of_a_change_cannot_show_that_the_disks_are_copies` | It used to pass by asserting the bug, and is now an expected failure. A timeout gives another message, and so still fails it |
| `a_cursor_reads_back_unless_it_is_cut_or_altered` | A new constructor makes the same cursor |
| The tests of witnesses in `crates/history` | Their links take trains, with the same rate, queue and loss for each piece |
| The seven tests of `crates/push/src/pull` | Moved, with new field names |
| The tests in `softened_purges.rs` | Moved from `clocks.rs`, line for line |
| The wire's golden bytes | Grants lost a field and a view gained one. Wire 5 was unreleased. Grouping a report's fields changed no byte |
| The models that build a `Report` | Its fields were grouped |
| The floor that excuses a server from `fast` | It skips hops that cannot shorten a path. Only its caller was read |
| All that the renaming in `642d25a0` touched | A script compared the numbers, strings, operators and assertions of its 438 Rust files. Only one helper's name, the golden labels and three added `"edge"` strings differ |

## Stricter

| Test | Change |
|---|---|
| `fresh_purges_are_on_time_while_a_backlog_fills_their_link` | No longer an expected failure, with the same load and checks |
| `the_farthest_city_is_on_time_under_loss_in_every_seed` | Takes in seed 8, which was an expected failure |
| `crowded_machines_catch_up_and_keep_fresh_purges_on_time` | 2 cores in place of 2.4, under the new prices |
| `twenty_servers_on_one_core_keep_a_burst_on_time` | 1 core in place of 1.5, likewise |
| The model of observing | Three more actions and three more rules that must each be needed |
| `the_reply_says_what_a_pattern_was_widened_to` | Five more cases |

No test that passed for a promise became an expected failure or was ignored.

## The last fixes, tried from outside

- **The feed's cursors.** Three networks of three real intakes each ran for 100 s under purges. They had 94 faults in all: kills of
  one, two or all intakes, stops, pauses and lost disks. A follower changed intakes every second or so. It missed none of 75,948
  acknowledged purges, and got no 410, though 38 flushes for missing records. Afterwards 600 sampled cursors each worked at every
  intake. Power cuts and splits were not tried.
- **Observers.** A receipt can still [count too few](bugs/an-observer-counted-as-applied.md).
- **Assertions in release builds.** By reading, no stolen server or publisher can reach any of the seven. But one was false.
  A handoff seals frames after a poll has published, so an epoch that closed in the next poll would have aborted its intake. That
  assertion was removed, with no test, since the moment is hard to stage.
- **Wildcards, a pilot's stamps, the reach and the IDs from 0.5.1** were only read, and nothing was found.
