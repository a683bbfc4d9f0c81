# `.+` in a URL was read as text

**Found by** a model reader of the code.

**Seen.** `/page?.+` and `/x.+`, sent as plain URLs, got 200 and purged one URL that nobody reads. Sent as patterns, both got 400 already.

**Cause.** `.+` counted as a sign of a pattern only after `/` or `(`, and never in a query, because real URLs such as `/music/Dr.+Dre` have it.

**Fix.** In a path it is text only between two words. In a query, at the start or end of a name or value, it purges the page with every query.
That covers both readings, so no real query is refused.

**Cost.** A real path that ends in `.+` gets 400, which says to write `%2B`. `?q=etc.+` purges the page's other queries too.
`/a.+b` cannot be told from `/Dr.+Dre`, and is still one URL unless it is sent as a pattern.

**Tests.** `every_reading_of_a_key_is_purged`, `a_key_that_cannot_be_honoured_…` and `real_urls_with_odd_characters_…`.
The generator in `pattern.rs` now puts `.+` anywhere. It found nothing.
