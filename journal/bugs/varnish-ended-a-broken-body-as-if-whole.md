# Varnish ended a broken-off body as if it were whole

**Found by** a model tester, as a lead that a new test then showed.

**Seen.** The tester counted 74 of 6,000 without the module, and 494 with it.

**Cause.** Varnish takes a fetch that fails between the start of `vcl_deliver` and the first byte for one that has finished. Any work in that subroutine widens the gap.

**Fix.** A body of unknown length that is still arriving gets a delivery filter, which fails if the fetch has.

**Cost.** For such a reply, the filters are chosen before the operator's `vcl_deliver`. Ranges, fragments, and a VCL that uses `resp.filters` or `resp.do_esi` are left as they were.

**Test.** `test_a_body_that_breaks_off_during_vcl_deliver_does_not_end_as_if_whole`.

**Wrong at first.** Varnish panics if a filter leaves its state behind, and keeps the list of filters over a restart. A test of restarts showed both.
