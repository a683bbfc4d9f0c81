# The public caching tests outlasted their own copies

**Found by** a whole run under load, in which `http-cache` failed `cc-resp-must-revalidate-stale`. The name suggested a stale page.

**Seen.** The suite ran 16 times, with up to four runs pinned to one core of a machine whose load average was 500 to 800. Fifteen runs failed, eleven of them in that test and the rest only in `304-etag-update-response-*`.
Every failure was of the kind `Setup`, and said that a reply did not come from the cache. So the edge had fetched once more than the test expected, and had served nothing stale.

**Cause.** These tests store a copy with `max-age=2` and expect a hit at the next request. The suite's client runs a hundred tests at once, and on a starved core a round of their requests takes over 2 s.
The edge counts a copy's age from the start of its fetch, as RFC 9111 asks, so it rightly revalidated.

**Fix.** `tests/http-cache/client.mjs` runs the same tests with the suite's own checks, but starts each only when the earlier ones have ended or are pausing. `run` now prints the reason for each new failure.
Ten runs of ten passed on the same two cores, most of them while the former client was failing there.

**Cost.** The edge meets a few of these tests at once, and not a hundred. Each has a URL of its own, so none was about concurrency. A stall of 2 s still fails them.

**Test.** `scripts/test http-cache`. Its expected results are unchanged.
