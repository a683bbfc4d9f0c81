# One request with 57 header lines held every receipt

**Found by** a model tester of Varnish and nginx.

**How it showed.** Varnish served it, and was called unguarded until its VCL was reloaded.

**Cause.** Varnish dropped the module's header at `http_max_hdr`. The object got no stamp, which is the sign of VCL that skips the gate.

**Fix.** One function adds the module's headers, and says whether they fit. A request with no room is passed, and a reply with none becomes hit-for-miss.

**Cost.** Such requests are not cached.

**Test.** `test_a_request_or_reply_with_nearly_too_many_headers_is_served_and_is_no_fault` in `tests/caches/test_varnish.py`.
