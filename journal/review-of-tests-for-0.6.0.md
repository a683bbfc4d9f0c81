# Are the tests that changed for 0.6.0 as strict as before?

A model reader who wrote none of the changes read every existing test, rig and checker that changed from 23fc18e8 to
a97ab6b9. The review is from reading: it built nothing and ran nothing, except the outside checker's own tests for the one mend below.

## Weaker, worst first

| Change | What passes unnoticed | Remedy |
|---|---|---|
| `Site::restore` in `operate/history.rs` makes a change before it approves, and `so_does_the_operators_approval` went | A plain approval of a restored first file makes a new network: the history claims to be whole, and no lost lease is awaited | Only `--new` means new, and the test returns. "Take a first file for a new network's only with --new" does that, and was read before it landed |
| `copies_kept` allows one whole fetch in a rolling upgrade, by the phase's name | An upgrade of edges that empties their caches. Only `intakes_at_once` would show it | Read the sleepers between the intakes' and the edges' turns, and excuse only a span that holds the intakes' turn |
| The lab's `loses_clock` also holds if the intake is down and every other has restarted | Drops for all the time that a purge was kept away, where the promise allows only the outage. The outside checker has no such excuse | The fix for stepped clocks needs it, so put it in the promise, and bound it with a story in `check/tests.rs` |
| `restarted_while_kept_away` had no limit | A page that is dropped on every read until a hit past the bound | Mended in 77a06a9a: one body for each purge and start of the edge |
| `downloads_that_wait_for_their_origin_…` begins 20 downloads, not 27. `a_crowds_paused_downloads_…` skips refused ones | Neither shows that room ran out. The second passes if all are refused | Begin downloads until one gets 503, and demand that all the others end. Assert the number admitted |
| Three tests of joiners no longer use a chunked body. `trailers.rs` has no second run | A chunked body that outgrows the cache while readers wait; trailers with HTTP/2 readers | Add that case to `trailers.rs`, and run the file in `proxy_over_http2.rs` |
| `endless_changes_do_not_grow_…` allows 250,000 bytes, not 160,000 | Growth of a fifth over the 204,861 measured | 210,000 |
| `test_an_unconfirmed_child_takes_the_shields_copy_whole` allows a later conditional request | A needless check after the lease returns | Warm another path in the clean-up, and demand one request |
| `intakes_that_have_all_rebooted_hear_the_edges_…` always recalls a list of servers | The short wait of intakes that have no list | Run it with an empty list too |
| `an_intake_that_reboots_beside_a_slow_disk_…` has 8 seeds. As an expected failure it had up to 150 | A sweep in one seed of ten, two times in five | Run the other 142 as an ignored test |
| No test on a real Varnish reaches `MOST_GROWTH_BYTES` | Endless growth from VCL that the module cannot read | The former test, with such VCL |

Some tests say less now that a sweep drops bodies:

- The `keeps_its_copies` tests in `scripted/starts.rs` look only for an emptied cache. They should also demand `sweeps() == 0`.
- The outside checker lets a sweep excuse `fwd=stale`, so it would miss one that is soft again. Excuse that only in an upgrade.
- Two of the lab's stories of the last resort now judge a revalidation, which no last resort causes. They bound the same excuse, but should judge a fetch where no sweep is possible.
- `any_majority_…_drops_no_copy_…` and `a_purge_that_only_the_missing_intake_holds_has_its_copy_checked_…` no longer do what their names say.

## The remedies that were made

All were made as listed, apart from these. The two misleading names remain.

- **`copies_kept`** got another remedy. Releases whose wires differ cannot hear each other, so between the turns no edge is
  confirmed, and a read then shows nothing. Now only a fetch that says `detail=purged` is excused, which a cache that lost its
  files does not say. An edge that calls all its copies purged once would still pass. In upgrades from 23fc18e8, in both orders,
  every sleeper was a hit, so only the checker's own test has used the excuse.
- **Varnish's bound** is reached by VCL that adds to `beresp.reason`, which the module does not look for.
- **The two stories of the last resort** have their disks' faults 10 s apart, so that each intake recovers before the next.
  Both assert that no sweep is possible.
- **`loses_clock`** got its story. `docs/guarantees.md` stated the case already, under "Copies fetched just after a purge".

## Rightly changed

- **Sweeps drop bodies:** the tests of the gate, proxy, caches and checkers; three that now expect one last resort; those of orphans, which went with their code.
- **No clock dates an ended epoch:** `outages.rs` and both `clocks.rs`.
- **Nobody joins a chunked body:** the joiners' tests, which now demand whole pages.
- **Servers keep the table, and first files wait:** the rigs' approvals, `install/deployed`, the tests of the marks, and the limit of 568 bytes, which rose by just the entry's growth.
- **Single fixes:** longer IDs, witnesses, revalidation after a reboot, forwarded addresses, further readings of keys, and the caches' modules.

The rest are as strict or stricter. No existing scenario changed. The simulator's prices were measured again: a turn costs
more, a signature's check less, and a request nothing of its own.

## The runner and the known issues

The runner has every step of the former scripts. It now fails a test that hangs, and a cache's lane in which a node panics.
The packages under test are built without optimisation.

All 51 expected failures are in `docs/known-issues.md`, and each row of its table names one.
One row named an ordinary test, and has moved to the list below that table.
