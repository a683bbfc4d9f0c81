# A follower needs evidence that a `PURGE` worked

**The problem.** `larkspur follow` cannot see into a cache. It took any 2xx or 404 for a purge, and testers showed five ways in which an old page stayed behind a ready follower.

| Option | Verdict |
|---|---|
| An option that lists each variant's headers | `Accept-Encoding` alone has dozens of values. On paper |
| Know Squid by its `Server` header | That is an adapter, and misses a proxy that passes `PURGE` to the origin. On paper |
| Read the page after its purge, and look at its `Age` | It sees one variant, and fetches every purged URL from the origin. On paper |
| Flush after a cache has been down | It mends one case, and leaves a Varnish with no command unready after each restart. On paper |
| **Believe only a cache that says 200 or 204 whether or not it had a copy** | Chosen |

A cache that says 404 reports on the one copy that it looked up, so its 200 means no more. A probe for a page that nobody has tells the two kinds apart before a
busy page can pass. A reply with a validator or a lifetime is a page, and so the origin's. Everything else goes to the command, or fails `/readyz`.

**Cost.** Behind Squid, or a purge module that answers 404 or 412, every purge runs the command. Each URL takes four requests, for the schemes' usual headers.

**What it cannot see.** A cache that says 200 and has something else in its key, such as a cookie, and caches that are named in the wrong order. The manual asks for both.

The request is written by hand, and `httparse` reads the reply. `reqwest` resolves and escapes a target, and `hyper`'s URI refuses a quote in a query.
