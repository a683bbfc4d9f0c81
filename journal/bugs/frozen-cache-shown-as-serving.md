# A frozen Varnish or nginx was shown as serving

**Found by** a model tester of the status pages.

**Seen.** Reads timed out, while both pages, `/readyz`, `status` and the metrics said that the server was well.

**Cause.** The agent went by the cache's lock on the gate's file, which a frozen process keeps.

**Fix.** The module also writes the time into the gate, every 50 ms. After 3 s without that the server has `cache_down`. The word lies in spare room of the header,
so the layout stays, and a module of 0.3.0 is judged by its lock alone. One cache that freezes beside another on the same agent is not seen.

**Test.** `check_dead_cache`, with a pause, in the browser suite.
