# A revalidation gave one reader's cookie to another

**Found** by a model tester of caches. A config stored a reply with its `Set-Cookie`, and took that off on hits. After a soft purge, and at
every read while the agent was away, the reader who revalidated got the session of the reader who had filled the copy.

**Cause.** The modules revalidate in the foreground, where these configs never did. A config takes that reader for the one who fetched the reply.

**Fix.** One rule, in the stamp: no cookie crosses a 304. A reply that came with `Set-Cookie` has no validator that may be sent. A 304 that comes with
one goes to its own reader, and renews nothing.

| Option | Why not |
|---|---|
| Drop the stored `Set-Cookie` at a 304 | VCL often moves the cookie to another header, and moves it back for `obj.hits == 0`. The test's `moved` config would still leak |
| Only count the read as a hit | A config can tell a fetch in other ways, such as a header that `vcl_miss` sets |
| Go by the stored headers alone | They lack a cookie that VCL has moved |
| Go by the stamp alone | Varnish runs no hook after VCL has had a 304, so a cookie that VCL adds then is not in it. Nor is any in the stamps that earlier releases left on disk. So the stored headers are searched too |
| Let the config judge a 304's cookie | VCL that returns early on `beresp.was_304` stored it for every hit |

**Other headers.** A config may treat a token in any header in the same way, and no rule can tell which are personal. So a read that only the module has revalidated is also shown to
the config as a hit, which it would have been. [A shield's copy](a-shields-copy-passed-for-a-fetch.md) is treated alike.

**Cost.** An operator's own `X-Cache` says `HIT` for such a read. A page that the origin always sends with a cookie is fetched whole where it would have been revalidated, even if the config removes the cookie.

**Tests.** `tests/caches/test_cookies.py`.
