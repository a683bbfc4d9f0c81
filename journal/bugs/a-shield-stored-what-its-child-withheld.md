# A shield stored what its child withheld

**Found by** a model tester of clients and caches.

**Seen.** A child's config kept the pages of logged-in readers out of its cache, by `proxy_no_cache $cookie_session` or by `beresp.uncacheable`. Its shield had no such rule, and stored Alice's page. The child then took that for the next guest, and kept it.

**Cause.** The child judged a shared reply by its present request. That was a guest's, and the rule was about the request that had filled the shield.

**Fix.** The child settles it beforehand, in the demand's partition. nginx works out each `proxy_no_cache` condition early, and if one holds without reading an `$upstream_` variable, the fetch gets a partition of its own. VCL cannot be run early, so a Varnish child adds any `Cookie` and `Authorization` that it sends.

Sending these requests to the origin would have given raw templates under a shield that assembles. Telling the shield afterwards would be too late for readers who overlap.

A second tester found that a rule on `$sent_http_` variables never held for a shared reply, since the child judged that before nginx had filled them. They now read the reply's headers (`test_a_child_shares_nothing_that_a_rule_about_its_own_reply_withholds`).

**Cost.** Varnish children that cache requests with their cookies left on no longer share a shield's copy among visitors, so each child's miss reaches the origin. The shield also stores those copies, which few will read.

**Other request headers.** A VCL rule about a header such as `X-Preview` was not seen at first, nor one nginx `map` of both request and reply. VCL cannot be run early, but it can be read.
The module takes the source from the compiled VCL, and the partition has every header that `vcl_backend_response` or a subroutine that it calls may read. nginx notes which request headers and cookies a condition about the reply has read when it is tried early.
A partition by the names of all headers was weighed. It misses rules about a value, and splits the copy by browser. The cost is that a VCL which only logs or echoes a header there, such as a request ID, shares no copy across its values.

**A branch of a `map`.** nginx works out only the branch that the reply selects, so `map $upstream_status $x { 200 $cookie_session; }` showed nothing of the cookie beforehand. Nor did a variable that was set earlier.
The module now lists what each map may read when the config loads. The partition has the value of each largest part of a condition that no reply can change. Where something other than a map reads the reply, the fetch is shared with nobody.
Judging only once the reply has come was weighed. It protects the child's readers, but the shield's own would still get Alice's page. The cost is that the module reads one more of nginx's private structures.

A model tester of that trial found two more faults. It forgot a variable that the config had set under a name such as `$cookie_skip`, and now leaves every settled value alone.
It saw `$sent_http_content_type` without the charset that nginx adds last. That variable now counts like any sent header, so a child with a rule on it takes no shared reply.

**What no header shows.** If that VCL reads an address, or calls a module that `vcl_backend_fetch` calls too, the fetch is shared with nobody. So such a child's misses all reach the origin.
The reading also took VCL's names as they were spelled, though Varnish ignores their case. A model tester found that.

**Tests.** `test_a_page_that_a_child_withholds_for_its_readers_address_reaches_no_guest`, `test_a_page_that_a_map_withholds_by_a_branch_which_reads_the_request_reaches_no_guest` and the four after it, `test_a_page_that_a_child_withholds_for_another_request_header_reaches_no_guest`, `test_a_page_that_one_map_of_request_and_reply_withholds_reaches_no_guest`, `test_a_page_that_a_child_withholds_for_its_readers_credentials_reaches_no_guest` and `test_a_page_that_a_child_withholds_because_of_its_request_reaches_no_other_reader`.
