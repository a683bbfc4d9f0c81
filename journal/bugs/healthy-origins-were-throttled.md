# Healthy origins were throttled

This first fix was [replaced](../origin-kinds.md), which closed the cases that it left.

**Found** by a model tester, on a real edge whose origin had room to spare. Release 0.4.0 gave no error in any of these. Each ran for 30 s.

| Beside the sound readers | Their misses that got 503 | Now |
|---|---|---|
| Two crawlers get 429 and `Retry-After` | 504 of 513 | 0 of 554 |
| One crawler gets 503, and all pages are under `/wiki/` | 128 of 137 | 0 of 157 |
| One reader asks for a failing page with ever new queries | 155 of 162 | 0 of 158 |
| Everyone asks for two such pages | 143 of 152 | 0 of 150 |
| Nothing, but six images take 2.5 s each | 6 of 6 | 0 of 6 |
| Nothing, but two misses a second take from 10 ms to 8 s | 7 of 56 | 0 of 52 |

**Cause.** The pace slows until under a fifth of requests fail. If failures do not come from load it never gets there, so one wrong blame is an outage.
Only a suspect with three quarters of the refusals was blamed, which two never have. For a 503 the section was tried before the reader.

**Fix.** The rule for pages now serves readers and paths too: the first trait that was in trouble already takes the blame. A crawler so counts once against the site, and 429 needs no case of its own.
Nor does it use up the site's turns: while it did, five crawlers cost a quiet edge up to 17% of half an hour's misses, and now 2.2% in the worst of 600 runs.
`Retry-After` no longer pauses a section or site, since three crawlers could close it for 25 s at a time. Silence takes 64 pages and not 4, so a quiet confirmed edge's readers wait out the timeout, as in 0.4.0.

**The price** is that under true overload a few dozen addresses each get a pace. On simulated edges with 10 to 100 addresses, recovery takes up to 24 s, against 2 to 10 s with many. The origin gets up to 1.58 times what it serves from
1 or 5 edges, and from 100 up to 2.4 at first and 1.8 later. From one it was 2.5 until paces that limit outlasted the others in the table.

A path that was served in the last 2 s takes no blame. Without that, popular pages each got a pace, and `larkspur outage cut-off` rose from 1.30 to 1.48. Forgetting a path at each success instead left a site with one path
at 5 times. Such a site, with one edge and a limit for each second, still gets 3 times.

**Still throttled** in 30 s on a real edge: two dead sections cost the others 96% of their misses, crawlers with ever new addresses 81%, five crawlers 19%, and 30 images made one after another 5%.

**What lost.** The better principle is to slow down only if that raises the share of successes. I compared rounds of 48 replies, and ended pacing when one that took three times as long had no more successes.
With half of all requests failing at random, the sound ones that were lost in half an hour fell from 99% to 5% at 100 a second. They stayed above 96% at 2 and 10 a second, or with `Retry-After`.
The pace falls so fast that the evidence never comes, and it must: each of 4,000 edges has about ten replies to act on.

**Tests.** `crates/throttle/tests/healthy.rs` lost 22 to 99.9% before the fix.
