# Who may share a page

**The problem.** The edge followed RFC 9111 to the letter, and trials with ordinary origins gave one reader's page to another.
The RFC ignores what it cannot parse and then lets a cache guess a lifetime, so `private; max-age=600` became a public page.
A WordPress member's protected post reached the next guest by the same guess.

Each reported case, and each other that I found by reading the code against the RFCs, became a test against the scripted
origin: `storing.rs`, `credentials.rs`, `forwarding.rs`, `variants.rs` and `validators.rs` in `crates/proxy/tests/proxy`.
All but two of their 27 tests failed without the fix, and those two guard what already worked. The options below were weighed by such cases, and only the chosen ones were built.

## Headers that cannot be read

| Option | Result |
|---|---|
| Also split on `;` and spaces | Mends the three reported spellings, and not `"private"`, `nocache` or an open quote |
| Search the text for `private` and `no-store` | Misses `max-age:0`, and trips on `private="Set-Cookie"` |
| Ignore a malformed `CDN-Cache-Control`, as RFC 9213 says | Its `no-store` is lost, and `Cache-Control` or a guess rules |
| **Parse strictly, and store nothing on any error** | Fails safe. A sloppy but harmless header costs hits, counted in `cache_unstored_total` |

RFC 9213 lets any `CDN-Cache-Control` replace `Cache-Control`. Here only one with a lifetime does, and never over `private`.
It still lifts `no-store`, because that pair is how an origin tells browsers one thing and a CDN another.

## Cookies

| Option | Result |
|---|---|
| Pass every request with a cookie | One analytics cookie turns the cache off, even for `public, max-age=86400` |
| Do not store a guess for a request with a cookie | The member still gets the guest's page, with its password form |
| **A copy with no stated lifetime is a variant that only guests select** | One rule covers hits, stale copies, revalidation and waiting readers |

The mark that lets readers of an unshareable URL skip the queue now says whether a reader with credentials caused it. Otherwise one
member would send every guest to the origin alone.

## Forwarding headers

A list of harmless headers would fail safe, but applications send their own, so it would break them. Putting unknown headers in the key
would end caching behind any proxy that adds a request id. So the edge drops known names and families, compared as CGI compares them.
An origin that obeys an unlisted header without naming it in `Vary` can still be poisoned.

A trusted proxy is believed on the address and the scheme alone. One that sets those two passes a reader's `X-Forwarded-Host` on untouched.

## Found on the way

- `Accept-Language` was compared without case or spaces, so `d e` stored the origin's default language under `de`.
- `Accept_Language` reached the origin unkeyed, and an origin's `Connection: cache-control` erased its own `private`.
- A 400, 403 or 429 with a blanket `max-age` went to every reader.
- A pooled connection that one reader had logged in with NTLM could carry the next reader's request.

## Cost

CPU for a hit, with one edge thread, a 1 KiB page, a browser's headers and `wrk -t2 -c64 -d4`, five runs of each build in turn.
Both were development builds, and the machine was busy, with a load of 40 to 46 on 32 cores. The difference is within the noise.

| Page | Before, µs | After, µs |
|---|---|---|
| `max-age` | 14.3, 14.6, 16.7, 13.8, 15.8 | 13.2, 13.7, 14.5, 16.1, 15.7 |
| A guessed lifetime and `Vary: Accept-Encoding` | 17.8, 15.2, 16.2, 17.1, 13.8 | 15.3, 12.9, 17.3, 13.7, 19.5 |

`http-cache-tests` stays at 265 of 350, and its required tests go from 154 to 155.

| Change | Tests | Why |
|---|---|---|
| Gained, required | `age-parse-prefix-twoline`, `-dup-0-twoline` | Two lines of `Age` conflict |
| Lost, required | `headers-store-Transfer-Encoding` | Bytes in an unknown coding are not the page |
| Lost, optimal | `status-400-fresh` | One reader's bad header would break the page for all |
| Lost, optimal | `conditional-lm-fresh-earlier` | [A rollback](revalidation.md#a-date-cannot-show-a-rollback) |
| Gained, checks | Four about spaces round `=` | Malformed |
| Lost, checks | `freshness-max-age-multiple-line`, `-directive`, `pragma-response-no-cache-heuristic` | Two lifetimes conflict, and `Pragma` stops a guess |
