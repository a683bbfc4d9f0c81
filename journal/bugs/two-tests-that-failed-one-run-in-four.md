# Two tests failed in a quarter or a third of their runs

**Found by** a run of the whole suite.

## The room that expected hosts take

**Seen.** `hosts_that_are_expected_take_less_room_…` failed in 50 of 200 runs.

**Cause.** Each gate has a random key, which decides the two sets of eight places that a host may take. With 105,000 hosts, up to four found both full in 740 of 3,000 simulated gates.
They go to a further table of 7 MiB, as designed, and that was more than the test's whole saving.

**Fix.** The test has 500,000 hosts. Some hundreds of those always go to the further table, and the saving is still 15 or 17 MiB. It now demands 12, where it demanded 4.
More slack in `Hosts::reserve` was rejected: among millions of hosts, enough to prevent that table would take more memory than it does.

## A bystander's copy at Varnish

**Seen.** `test_a_host_loses_its_copies_when_it_changes_hands` found no hit in 4 of 12 runs that followed `test_a_hit_that_the_vcl_kept_from_the_gate_is_refused`.

**Cause.** That earlier test stores a page without the gate, and can end before the module's next look, which comes every 50 ms. Its cleanup then saw no fault, since none had been reported yet.
The report came during the next test, and the agent rightly dropped every copy for a second.

**Fix.** Each test that stores such a page waits until the agent knows, so its cleanup waits for the fault's end. `test_a_fetch_that_outlasts_an_unguarded_vcl_…` had the same gap.
The three then passed in 24 of 24 runs.

**Cost.** The first test takes about a second longer, and so does each of the two at Varnish.

## Two more, which failed once each

Both causes are inferred from the failure and the code, and neither was reproduced.

- `test_a_warm_cache_observes_enforces_goes_back_and_leaves` stopped its agent just after the switch to enforcing. A server that an intake last heard observing counts so until it is retired. The test now waits until receipts count it as applied.
- `test_urls_are_purged_for_all_readers_with_no_flush_also_while_it_was_dead` took new pages for the end of a purge, while the follower could still be sending their other spellings. It now waits for a later purge too.
