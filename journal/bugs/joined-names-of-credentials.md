# Readers who log in by `X-AuthToken` counted as guests

**Found** by a model tester of the built-in edge. An API answered `X-AuthToken: alice` with her account, a `Last-Modified` and no
lifetime. Other readers got it as a hit.

**Cause.** A credential's name had to have a known word between hyphens.

**Fix.** The known parts match anywhere in a name, and there are more of them. A list of the headers that a guest may send was
weighed and dropped: every load balancer's tracing header would stop pages from being shared. So a login under a name with none of
the parts is still taken for a guest, as in any shared cache.

**Cost.** A reader with such a header, an `Idempotency-Key` say, gets no page that lacks a stated lifetime from cache.

**Test.** In `crates/proxy`: `credentials::without_a_stated_lifetime_only_guests_share_a_page`.
