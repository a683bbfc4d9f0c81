# A second reading of the tests that changed up to 910fcedd

A model that wrote none of the changes read them. It built and ran nothing, so each finding is from the code alone.

## Bugs

All four are mended. A lost errand now counts as timed out.

**A retry can wait for ever for a lost machine** (`bench/errands.rs:72`, `publishers.rs:124`). An errand has no time limit, and its link no keepalive. If the other part hangs, or its machine vanishes without a reset, the retry never ends, and `run` waits for it (`publishers.rs:142`). A sound part then gives no report, though the harness's README says that parts need not stay in touch under load. Each attempt used to end after 2 s. Give the errand that limit and a margin.

**A broken link between parts is laid on the intake** (`publishers.rs:125`). That errand, and every later one to that intake, is `Unreachable`. `refuses` counts this as an answer, and passes. `accepts` blames the intake, and `no-over-purge` assumes that the purge never arrived, though it may have. An errand that never left should be `Unsent` and counted, or be sent directly. One that was under way may have arrived.

**Late errands go uncounted** (`publishers.rs:143`). A part takes its notes when its own load ends, which is at once if its cities have none. Errands after that are missing from `load_unsent` and the lateness, and so from `machine_is_the_limit`. Their attempts are still judged.

`tests/runner/times.tsv:649` still has the old name of `a_burst_fits_through_a_thin_link_at_its_intake`.

## Weaker

The first now demands all its waits, and passes. The rest still stand.

**`at_a_tenth_lost_nearly_every_record_…`, in `history/witnesses.rs`.** The rig used to admit every request of up to 16 KiB. It now refuses those over 1 KiB while the backlog is over 200 ms, and `Links::run` leaves them out of the waits. So the case of 500,000 keys a second, whose requests have 4,000 bytes, can pass with many of them refused. It should demand all 20,000 waits. The file's other tests are as strict.

**`an_intake_on_a_thin_link_feeds_fewer_cities`.** It failed after a change to the product, and its step then went from 1 ms to 100 µs. Its new assertion, that the children stay away, is stricter. Its staging is easier: nothing now tests an intake whose thin link the trains cannot see, and the old product passed that, if only by a passing dip. To show that nothing was lost, the old product must fail the new assertion at 1 ms. Otherwise that case should stay, as an expected failure.

**`a_gap_is_filled_from_a_neighbour_…`.** The case at 129 ms keeps the old loss and margin, and is stricter by its eight phases and its demand for the neighbour's repair. The case at 40 ms is not the old one. Its limit is 118 ms, the worst that was measured, where it was 80. And it tests no gap: the first push after 100 ms of loss arrives at 140 ms, so only the parent's silence can start the repair. At the shipped spacing a gap 40 ms away takes 106 to 118 ms, and no test bounds that. A case with a loss of just one push would.

**`no-over-purge` on real processes.** A real over-purge can now pass, in one window: a purged page is revalidated needlessly, its copy was fetched before the server applied the purge, and the wait, less the stalls, had not run out. A lost body is excused in that window only if the intake restarted too. Bystanders, copies fetched after the purge is known to be applied, and all simulations are judged as before. The arithmetic and the conversion of the stalls' times are right. But the excuse is wider than the time in receive queues that the promise allows:
- A stall of any one core counts, on any intake's machine or any in the server's city, whether or not the purge went that way. On a crowded machine these can cover nearly all the time. The check then becomes "until it is applied", the rule that was declined, and no longer tests how a late purge is dated.
- Larkspur's own load makes such stalls. The watcher is pinned and has the usual priority, while since 77e13542 a feeder's or an intake's thread may run ten steps above it. So the claim at the top of `stalls.rs`, that a slow node on a machine with time to spare cannot cause one, is doubtful.
- No test on real processes bounds `excused`. The report should give the share of time that counted as stalled, and a run with much of it should not count as evidence for this promise.

**`served()`.** It hides no over-purge: the edge says exactly `detail=stale-if-error` only under the verdict `Serve`, and the read is still no hit for `not-hiding`. It is a little weaker all the same. The checker of `tests/promises` accepts this detail only after a fault or a stall, and the benchmark accepts it at any time, in `kept` too. An edge that asked the origin for no reason, and got no answer, would be seen only by `not-hiding`.

**`hosts_that_are_expected_take_less_room_…`.** It demands 25 bytes a host, where it demanded 40. It still fails if reserving does nothing. The old test was wrong, since the design cannot give its saving for a quarter of the random keys, so the replacement is accepted. Nothing now shows a saving at about 100,000 hosts, where there is sometimes none.

**The load generator's limits.** A request with no connection used to wait. It is now `Unsent`, and goes on to the next intake. `accepts` and `refuses` count that, but `accepts` does not judge a flooding publisher. So a flood can be lighter than planned with only a warning, and a flood's figures need `load_unsent` to be zero.

**Simulated witnesses and the MTU.** It is weaker than the commit before, after two tests failed, and no weaker than 0.6.0, in which no reply waited for a witness. The simulator was wrong to drop what a real host cuts up. But it now loses a datagram once, where three fragments at 10% loss would lose 27%, and it skips the time to find the MTU. No test shows witnesses on a small MTU.

## As strict

- **Retries by errand.** A recipe makes the same request, with the same token, delay and patience. Times cross as the plan's, and both `ended_us` and `arrived_us` are shifted back rightly. An errand's transit, and its wait in the other harness, count in `accepts` and from the first send. They are outside the main latency, as a first attempt's lateness is. A retry's bytes no longer load the machines' links, which is the purpose.
- **Waits that only stage a test:** `await_fault` in `test_varnish.py`, the fault in `test_observing.py`, and the new owner in `test_serve_stale.py`. No assertion is lost.
- **`test_nginx_upgrade.py`** clears the bits that now mark an earlier release, and asserts the same.
- **Helpers, arguments or additions only:** `test_follow.py`, `test_mended.py`, `test_permission.py`, `test_hang_ups.py`, `decisions.rs`, `disk/rig.rs`, `node/fixture.rs`, and the unit tests of the push, cursors, backups, rates, capacity and timed work.
- **`rival_rosters.rs`.** The search of six steps is the same, since no roster is outrun in under 16 changes. Another search is added.

## Stricter

- Four expected failures are ordinary tests again, with the same limits: 30% loss in a city, the burst on an intake's thin link, the tags that a built-in edge removes, and the origin lease in a backup. The diff from e71043dd adds none. The earlier one adds one to `test_hang_ups.py`, on a new test.
- `large_requests_on_very_thin_links_…` allows 1% of refusals, not 5%. `far_pair` has the shipped spacing. `aged.rs` has one more assertion.

## Figures that the lab itself has moved

The emulator wakes a receiver once for a run, up to 0.5 ms late, and reads the clock once for a train. Edges get huge pages in parts of under 64 nodes. Retries no longer cross machines. None loosens a check, but a comparison with an earlier commit credits these to the product, unless both sides use the same lab.
