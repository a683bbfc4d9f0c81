# A review of changed tests

A model that had written none of them read the tests, helpers and workloads that changed from 21505762 to f133ff00. It ran nothing.
The rule is that a failing fault test is met by fixing the system, and a wrong one is replaced by one as strict. The tests of retirements and keys were [reviewed before](testing-a-fleet-with-no-operator.md#changed-tests).

| Test | Verdict | Why |
|---|---|---|
| `large_requests_on_very_thin_links_…` (2597296b) | **Weaker** | It allowed 1% of other publishers' requests to be refused, and now 5%. It was written for publishers that stop at a 429, and loosened in the commit after their removal. That commit's turns are not simulated. No message or journal mentions the new limit |
| `far_pair` in `repair.rs` (0e35a239) | **Weaker** | Four older tests of repair ran at the default spacing. They now cap it at 4 ms, while the default rose from 24 to 44. Their limits stay, but no longer judge what is shipped. No reason is given |
| `an_edge_that_loses_one_frame_of_a_run_…` (2f94cc45) | **Weaker** in time | 10 ms became up to 23, though the stated wait of 9 ms needs about 12. It is stricter in that no digest helps, and the first pull must be answered in 3 ms |
| `trust/backlogs.rs` (81d8573d) | **Weaker**, by design | Outlines are gone, so the logs' chunks now keep their signatures. The journal says so of one test, but the shared helper also eased the test of a former key. `unsigned.rs` still strips the logs' signatures, from a backlog under a quarter as large |
| `a_city_that_has_room_only_…`, `a_burst_…_thin_link_at_its_intake` (0f974f88) | **Weaker**: now expected failures | Both passed before. Limits and workloads are the same, and both are known issues, but any lateness now passes. The second is a regression. The first is said to have passed only by a wrong measure of its link |
| `paths_that_shrink_under_load_…` (f133ff00) | **Weaker**: now an expected failure | An untraced regression, to 509 ms against 500. It is listed, a new ceiling of 600 ms holds, and the other checks remain an ordinary test |
| The simulator's charge for the gate | **Weaker** | A call with many frames costs what one frame did, though the real call still works on each. So part of the gain is only a lower charge: at most 0.6 of a leaf's 4.6% of a core, at 2,000 frames a second. It is [admitted](where-the-time-goes.md#what-stands-in-the-way), and the two new tests of crowded machines rest on it |
| Its other charges | Follow the code, a little low | No price changed. A turn of 512 datagrams pays for one receive call, and makes 16. Handing over to the sender thread is free. A dropped copy of a run costs one frame, by estimate. Real processes saved a third, where it shows half |
| The lab's publishers and admission | As strict | The rule for 429 is fully reverted: its files are as in 21505762, in the simulator, the harness and the checker. Only the first row's limit is left of it |
| `an_edge_that_finds_a_fork_while_it_catches_up_…` | As strict | Only the moment at which the worker's view is held has moved. The worker must still apply over 100 frames after the fork is found, and every limit stays |
| The size of scripted messages (0dfc8664) | Rightly changed | Only a chunk's last frame is now signed. The same frame is allowed 64 bytes smaller, and nothing larger |
| Five tests of earlier releases (be6385d2) | Rightly deleted | Their code is gone, that of `first_release.rs` in f072b0da. The changelog gives the upgrade's new steps, which no test follows. `journal/bugs/the-first-releases-leases-outlasted-done.md` still describes the deleted fix |
| The harness's placement | Rightly changed, and looser | By measured costs, a feeder may share its machine with four others, and a small machine may have three. A new test bounds 200 machines. Real runs now have an easier layout than the first ones, as their journal says |
| The city tree's helper | Rightly changed | It waits 30 reviews for 2, since a new head now waits half a second. Until then one machine may be the only way to another |
| `framing.rs`; who wakes a feeder | Rightly changed | Both assert the new rule as exactly as the old |
| The model of signatures | Rightly changed | Outlines and their rule are gone. Six frames may wait, where three did |
| The model of leases, `test_hang_ups.py`, the peak of a thread's CPU | As strict or more | They add abstentions, pipelines and the sender thread. The two expected failures for pipelines are new tests of a listed bug |
| Late purges after heavy loss; the push's copies in catch-up | Stricter | Two expected failures became ordinary tests with the same limits. The first runs four seeds at the usual prices, and did so before any charge fell |
| The rest | As strict | New names and arguments, a moved test, and the golden bytes of wire 5, which is not yet released |
