# nginx tried `proxy_no_cache` on half a reply

**Found by** two model testers, of clients and of operators' tools.

**Seen.** Under a shield, a child's rule on `$sent_http_content_type` or `$sent_http_cache_control` did not hold, and Bob got Alice's page. With one tier, a rule on the reply's type or status held for every 304, so each later read went to the origin.

**Cause.** The module tries the rule before nginx does. nginx keeps some sent headers and `$status` in fields that are still empty then, and `add_header` and `expires` have yet to run. A 304 has neither the page's type nor its status.

**Fix.** The trial has the status and the type. If a rule reads a sent header, the child takes no shared reply, since only nginx's own filters could tell the answer. After a 304 the rule is tried on the stored status and the merged headers.
If it holds by the reply, the copy is deleted. If the 304 was a shield's shared one, the reader gets none of its lines.

**Cost.** A child with a rule on a `$sent_http_` variable asks the origin for whatever its shield had already.

**Tests.** `test_a_rule_holds_on_headers_that_nginx_keeps_in_fields_of_their_own_or_adds` and `test_a_rule_about_the_type_or_status_goes_by_the_page_that_a_304_renews`.
