# The checker blamed a read that was held back

**Found by** the outside checker, with shields, in the lane of outages (seed 411151).

**How it showed.** `right-page` refused one read of 69,760. It began 2.7 s after the origin came back, waited 0.57 s, and got the current page as `stale-if-error`.

**Cause.** The check wanted a request at the origin for every reply but a hit. An edge that holds a request back sends none, as the manual says.

**Fix.** A confirmed edge's fallback to its own copy needs no request until 5 s after the origin was down.

**Test.** `test_a_fallback_needs_no_fetch_only_just_after_the_origin_was_down` in `tests/promises/test_check.py`.
