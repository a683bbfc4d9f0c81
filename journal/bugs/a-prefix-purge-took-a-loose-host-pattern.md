# A purge of a prefix took a loose pattern of hosts

**Found by** a model tester of the clients' fixes. 0.5.0 has it too.

**How it showed.** `PURGE /a/.*` with `X-Host: news\.example` got 200 and `done`. The pages of `img.news.example`, which that pattern matches too, stayed.

**Cause.** Hosts were checked only if the method or a header made the path a pattern. A target that ends in `/.*` or `/*` is a prefix without either.

**Fix.** Such a target is checked too, by the same reading that makes it a prefix.

**Cost.** That request gets 400 until its host is anchored, as the manual says.

**Test.** `a_request_that_can_be_read_in_two_ways_purges_both_or_is_refused`.
