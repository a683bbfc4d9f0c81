# Hosts and plugins

**Problem.** Plugins gave up before they purged, because their look-ups got 404. Sites have wildcard hosts and two names, and
some clients send `PURGE` to the site. I read Cloudflare's and Fastly's WordPress plugins, Fastly's Magento and Drupal modules,
Shopware's Varnish gateway and npm `fastly-purge`. The options below were weighed, not measured.

| Question | Choice | Rejected |
|---|---|---|
| `www` and apex | The intake purges both names | One name in fingerprints costs no extra purges. But every change of the setting would have to drop the copies made under the old one, on every kind of cache. |
| A request of 10,000 URLs that doubles | Saved in two parts, in order, with the last part's ID | A 413 would break clients that fill requests to the stated limit |
| A listed host under another's wildcard | Allowed. When it goes, the wildcard starts a new generation. | Forbidding overlap needs a scan of all hosts for each wildcard. Keeping the generation brings back copies that missed their purges. |
| `/n?*` | A new kind of key, only on copies that have a query | The prefix `/n` also flushes its children, and for `/?*` the whole site |
| `PURGE` at an edge | Passed to an intake, with a proof of the sender's address | Tokens on edges put secrets on every server. With no proof, a `purge_from` that covers the edges would let any reader purge. |
| A path with an unowned `Host` | On all hosts, if `Host` is an address or a listed name of the intake | Taking any name turns a mistyped site into a 200 |
| An intake's name with no address | The node starts, and learns the address from others | Failing would let one dead intake's DNS record stop every restart |

## Surprises

- Answering the zone look-up is not enough for Cloudflare's plugin. Unless `pagerules` has a `cache_everything` rule, it drops
  every URL without a static file's extension, and reports nothing. So the intake gives that rule.
- My first `/tokens/self` had two words in `scope`. Fastly's Python SDK, run for real, raised an error on it. Drupal reads `scopes`.
