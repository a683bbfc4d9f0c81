# A read that Varnish renamed and piped escaped its purge

**Found by** the model that fixed [stacked caches](no-purge-reached-varnish-behind-a-default-nginx.md), which added an assumption to the manual in place of a fix.

**Seen.** The cache behind served the page under a URL that no purge of the reader's reaches.

**Cause.** The cache in front refuses by the reply, and no module sees a piped one.

**Fix.** Varnish gives such a request a false `Larkspur-Demand`. Every Larkspur cache refuses that, in 0.5.0 too, and an origin ignores it. No hook follows the operator's `vcl_pipe`, so if that can set the URL or a host, every piped read counts as renamed.

**Cost.** The cache behind refuses even a page that it would not have stored. WebSockets are exempt.

**Test.** `test_a_read_that_varnish_renames_and_pipes_…`.
