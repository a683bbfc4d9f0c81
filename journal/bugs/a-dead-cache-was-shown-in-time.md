# A dead cache was shown in time after all

**Found by** a second look at the one run of `test_troubles` in which [a cache that was dead for 12 s never showed as down](../one-queue-of-tests.md#two-failures-on-a-slow-host). The browser was blamed, and the product had not been ruled out.

**Seen.** Seven intakes, nine servers and their caches were pinned to one core, at a load average of 170 to 440. Each of the three caches was killed 8 times and paused 8 times, while a script read an intake's `/status`.
`cache_down` showed every time: within 5.3 s of a kill, and within 7.1 s of a pause, of which 3 s are by design.

**Cause.** Not shown. Nothing here points to the product. From the code, the agent would call a dead cache `cache_unseen` only if it died before the agent had recorded its sockets, which takes about a second from its start.

**Fix.** None in the product. Since the test's faults came to last until it ends them, it had allowed the browser's whole 60 s. It now first asks `/status`, which must show `cache_down` within 12 s.

**Cost.** None.

**Test.** `await_cache_down` in `tests/status-page/troubles.py`.
