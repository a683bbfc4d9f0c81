# A shield's copy passed for the reader's own fetch

**Found** by a model tester of caches. An origin put a CSRF token on a public page, and the config took it off on hits. At a second child, the first reader got the token of the reader who had filled the shield.

**Cause.** The config tells the fetcher by `obj.hits` or `$upstream_cache_status`. Those said "miss", although the headers were from another's fetch.

**Fix.** The rule for revalidations now covers this too: a read whose headers are another's is a hit to the config. The two tiers then act as one cache.

| Option | Why not |
|---|---|
| Skip the shield if the config reads those variables | Most configs read them, for an `X-Cache` header or a log |
| Share only the headers on a list | It alters the reply, and drops a site's own public headers |

So the aim has one exception. With no shield that reader would have had a token of its own. It now gets none, like every later reader at that child.

**Open.** VCL can tell a fetch in other ways: by a header that `vcl_miss` or `vcl_hit` sets, or by `X-Varnish`. Those have happened before anyone knows who will answer.

| Option | Why not |
|---|---|
| Restart the request, so that it is a real hit | `vcl_recv` runs twice, and the mark from `vcl_miss` stays |
| Read the VCL for such marks, and then use no shield and no validator | The same marks are common for `X-Cache`, and those sites would lose both. Telling the two uses apart is the guessing that [kept failing](../a-config-runs-once.md) |

**Tests.** `test_a_shields_copy_is_a_hit_to_a_config_that_keeps_a_header_from_hits`. Every config in `compare.py` now has the rule, and every page a token.
The two `test_vcl_that_goes_by_vcl_miss_…` are expected to fail.
