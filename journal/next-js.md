# Next.js and `_rsc`

**Problem.** A model tester purged a Next.js page, and browsers kept the old price. They fetch a page's data at its URL plus `_rsc`, whose value is a hash of request headers that the publisher cannot list.

| Way | Why not |
|---|---|
| Tell publishers to purge `URL?*` | Nobody reads that before the wrong price, and it drops every other query |
| Make every URL purge one of all queries | It drops pages that no purge names |
| Give such a copy a second key | A purge of the URL with one `_rsc` would miss the rest |
| **Leave `_rsc` out of a URL's one spelling** | Chosen. No copy is looked up by that spelling, so copies stay apart |

Such a URL still counts as having a query, or a pattern for every query would miss it.

## Copies from before

Their stamps have the former key, which no new purge names.

- A cache's module skips the reader's keys if the request's digest equals the stamp's. The digest of queries has changed, so for an older copy the ledger now answers for the reader's keys, as it does when a config merges URLs.
  No copy is dropped. A new flag in the stamp would have sent every older copy down the slow path, and not only those with a query.
- The built-in edge judges a copy by its stamp alone. So when it reads one from disk, it computes the keys of its URL and tags again, and drops a copy that lacks any. That costs one fetch of each such copy, and covers any later change to keys.
