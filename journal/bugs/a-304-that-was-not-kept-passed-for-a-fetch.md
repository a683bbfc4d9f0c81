# A 304 that was not kept passed for the reader's own fetch

**Found** by `compare.py`, once its pages had tokens and its 304s could have a header that the config withholds. Seven of 24 cases gave a reader another's token.

**Cause.** A read that only the module revalidates is shown to the config as a hit, since it gets stored headers. That left out a 304 which renews nothing, so that its own cookie would reach its reader.
But that reader gets the stored headers too.

**Fix.** The exception is gone. A config that takes cookies off hits now takes off that of such a 304. Without the module the read would have been a hit, and have had no cookie either.

| Option | Why not |
|---|---|
| Keep the exception for a 304 with `Set-Cookie` | Sites with tokens are the ones with cookies |
| Fetch the page again, whole | Varnish has no hook after VCL has judged a 304, and it costs the origin a request |

**Tests.** `compare.py`, and `test_a_read_that_only_the_module_revalidates_is_a_hit_to_the_config`.
