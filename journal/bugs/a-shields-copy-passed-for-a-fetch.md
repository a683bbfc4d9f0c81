# A shield's copy passed for the reader's own fetch

**Found** by a model tester of caches. An origin put a CSRF token on a public page, and the config took it off on hits. At a second child, the first reader got the token of the reader who had filled the shield.

**Cause.** The config tells the fetcher by `obj.hits` or `$upstream_cache_status`. Those said "miss", although the headers were from another's fetch.

**Fix.** The rule for revalidations now covers this too: a read whose headers are another's is a hit to the config. The two tiers then act as one cache.

| Option | Why not |
|---|---|
| Skip the shield if the config reads those variables | Most configs read them, for an `X-Cache` header or a log |
| Share only the headers on a list | It alters the reply, and drops a site's own public headers |

So the aim has one exception. With no shield that reader would have had a token of its own. It now gets none, like every later reader at that child.

**That was not enough.** VCL can tell a fetch in other ways: by a header that `vcl_miss` or `vcl_hit` sets, or by `X-Varnish`. Those have happened before anyone knows who will answer.

| Option | Why not |
|---|---|
| Restart the request, so that it is a real hit | `vcl_recv` runs twice, and the mark from `vcl_miss` stays |
| Read the VCL for such marks, and then use no shield and no validator | The same marks are common for `X-Cache`, and those sites would lose both. Telling the two uses apart is the guessing that [kept failing](../a-config-runs-once.md) |
| Roll the request back, and then restart | The mark goes, but a rate limiter in `vcl_recv` counts each such read twice, and an earlier restart for a login runs again |
| Skip `vcl_miss` for a revalidation | A shield's copy is known only afterwards |

**The second fix** makes the read a hit in all that VCL can see. The module keeps the request's lines as they were at the lookup, which takes about 300 bytes of workspace on a miss.
Before the operator's `vcl_deliver` it puts them back, runs `vcl_hit`, and gives `X-Varnish` its second number. I had assumed that only Varnish can run a subroutine. It exports the call, and in 7.1 and 8.0 alike a new context takes the return back.

- A `synth` or `restart` from `vcl_hit` holds. Before, a rule there that barred some readers from stored copies was skipped.
- A `pass` cannot be made from `vcl_deliver`, so it becomes a restart that passes before the operator's `vcl_recv`. At first that ran again, and a config that puts `/app` before each URL served `/app/app/…`. A rollback would instead break configs that rewrite only while `req.restarts` is 0.
- A mark in another module, such as `var`, cannot be undone. The reader of VCL already looks for a module that two subroutines share. If `vcl_miss` and `vcl_deliver` do, the child asks no shield and revalidates nothing on the module's account. Such a site fetches bodies again that another would keep.
- A rollback in `vcl_miss` had made the module forget the lookup, so even `obj.hits` said miss there. The stamp alone now decides.

**Tests.** `test_a_shields_copy_is_a_hit_to_a_config_that_keeps_a_header_from_hits`. Every config in `compare.py` now has the rule, and every page a token.
`test_vcl_that_goes_by_vcl_miss_…`, `test_no_other_sign_of_a_miss_…` and `test_vcl_hit_judges_…` all failed before the second fix. It has run on 7.1 only.
`test_a_cookie_that_vcl_has_put_on_a_304_…` had used the mark of a miss to see the cookie. Its VCL now hides no cookie from anyone, so any that crossed would show.
