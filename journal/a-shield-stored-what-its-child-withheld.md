# A shield stored what its child withheld

**Found by** a model tester of clients and caches.

**Seen.** A child's config kept the pages of logged-in readers out of its cache, by `proxy_no_cache $cookie_session` or by `beresp.uncacheable`. Its shield had no such rule, and stored Alice's page. The child then took that for the next guest, and kept it.

**Cause.** The child judged a shared reply by its present request. That was a guest's, and the rule was about the request that had filled the shield.

**Fix.** The child settles it beforehand, in the demand's partition. nginx works out each `proxy_no_cache` condition early, and if one holds without reading an `$upstream_` variable, the fetch gets a partition of its own. VCL cannot be run early, so a Varnish child adds any `Cookie` and `Authorization` that it sends.

Sending these requests to the origin would have given raw templates under a shield that assembles. Telling the shield afterwards would be too late for readers who overlap.

A second tester found that a rule on `$sent_http_` variables never held for a shared reply, since the child judged that before nginx had filled them. They now read the reply's headers (`test_a_child_shares_nothing_that_a_rule_about_its_own_reply_withholds`).

**Cost.** Varnish children that cache requests with their cookies left on no longer share a shield's copy among visitors, so each child's miss reaches the origin. The shield also stores those copies, which few will read.

**Still open.** A VCL rule about another part of the request, such as `X-Preview`, is not seen. Nor is one nginx `map` of both request and reply. Only a partition by the whole request would cover those, and no two readers would then share a copy. `test_a_page_that_a_child_withholds_for_another_request_header_reaches_no_guest` is expected to fail.

**Tests.** `test_a_page_that_a_child_withholds_for_its_readers_credentials_reaches_no_guest` and `test_a_page_that_a_child_withholds_because_of_its_request_reaches_no_other_reader`.
