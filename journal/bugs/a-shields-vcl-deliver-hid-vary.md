# A shield's `vcl_deliver` hid `Vary` from its children

**Found by** a model tester of clients and caches.

**Seen.** Both tiers took a name out of `Vary` for browsers. The shield did so for its child too, which then gave the admin's page to guests. A header that the shield copied from the request was kept in the same way.

**Cause.** The label is made before the operator's `vcl_deliver`, and no part of the module runs after that.

**Fix.** The shield reads that subroutine, as a child reads `vcl_backend_response`. If it changes `Vary`, reads a header that this request has, or recalls a module's state, the label has no keys.

| Weighed, and not built | Why not |
|---|---|
| A digest of `Vary` in the label | It is more exact, but misses other headers, and children of 0.3.0 would ignore it |
| Skip `vcl_deliver` for children | It also restarts requests, and may forbid them |
| Restore the headers in a delivery filter | Naming one fixes the list of filters, and VCL's own choices then fail |

**Cost.** Children keep none of those replies until the lines are put under `if (!larkspur.is_child())`. The shield still serves them from its copy.

**Tests.** `test_a_child_keeps_no_reply_that_its_shields_vcl_deliver_fits_to_one_reader` and the next.
