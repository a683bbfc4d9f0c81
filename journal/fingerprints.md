# Fingerprints and the spelling of keys

**Problem.** A purge travels as 8 bytes, so the intake and the edge must reach the same bytes from spellings that differ:
a publisher types a URL, an SDK half escapes it, and a browser escapes it another way. A mismatch is the worst failure
there is, a 200 for a purge that never matches. Matching too much costs one needless fetch. Every choice below leans that way.

## The hash

SipHash-1-3 under a key for each publisher, which is derived from the cluster's 32 bytes. 63 bits are kept. With two million
keys indexed and 40,000 purges a second, chance removes one innocent copy from a server about every four years.

It has to be keyed, or one publisher could compute a tag that collides with another's "everything". That ruled out the
fast unkeyed hashes without a measurement. HMAC was not tried: a tag costs 50 ns here, normalisation included, which is
already 1% of an intake's budget. SipHash's state is four words, so all of a URL's prefixes come from one pass.

## The spelling

The obvious tool was the `url` crate. It could not be the whole answer: it takes only UTF-8, while one SDK sends é as the
byte 0xE9, and it leaves escapes as it finds them, so `%61` and `a` stay apart. It would need a second pass of our own anyway.
So paths and queries have one small function, and only unusual hosts go through the crate, for Punycode and IPv6.

`cargo bench -p larkspur-keys`, one run on a busy 32-core EPYC (load 60):

| Work | ns |
|---|---|
| A tag | 50 |
| A plain URL of 71 bytes, spelled and hashed | 240 |
| The `url` crate, only parsing that URL | 243 |
| An international host, escapes and dot segments | 696 |
| All six implicit keys of the plain URL | 329 |

A property test types URLs, lets the `url` crate play the browser, and checks that the purge matches the request.

| Question | Choice | Why |
|---|---|---|
| Decode only unreserved escapes, as RFC 3986 does? | Decode all but the delimiters | Clients disagree about `\|`, `[`, `'`, `,` and `:` |
| Is `%E9` the same as `%C3%A9`? | Yes | A raw 0xE9 may mean either, and must match both |
| Scheme and port | Ignored, even an unusual port | Behind a load balancer the edge does not know what the reader typed |
| `+` and `%20` | Apart | The SDKs send a literal plus |
| A tag with a space or comma | Indexed whole and as words | Refusing it left a legal `Cache-Groups` name unpurgeable, and splitting the purge would remove strangers |
| `Cache-Groups` with a strict parser | No | One missing quote would drop every tag of a copy that is still cached |
| A prefix ending in `*`, or with a query | Refused | It would get a 200 and match nothing |

The values are in logs and cross versions, so a test pins them. The rows on spaces and `*` have [since changed](what-a-purge-means.md).
