# A Varnish shield passed half a page on as whole

**Found by** a model tester of shields, and in a second form by the model that was mending it.

**How it showed.** An nginx child that spoke HTTP/1.0 stored half a page. Then, with an origin that broke off at once, a Varnish child stored half of 72 pages in 2,000 over HTTP/1.1.

**Cause.** In HTTP/1.0 a break looks like the end. And if a fetch fails just before its delivery begins, Varnish 7.1 sends what it has and ends the chunks in good order.

**Fix.** A shield labels a body of unstated length as known only once it is whole, and waits up to 1 s for that. None of 2,000 was then stored. The first attempt dealt with HTTP/1.0 alone, and sent children to the origin for pages that only the shield assembles. The same code rounds `Age` up for a child, as the built-in shield does.

**Cost.** On a miss, a child gets the first byte of such a body up to 1 s later.

**Test.** `test_a_child_keeps_a_body_of_unstated_length_only_once_it_is_whole` in `tests/caches/test_varnish_tiers.py`.
