# A wildcard missed a path that ends in a space, and some replies hid a widening

**Found by** a model tester of wildcards.

**Seen.** `/a ?*` got 200 and purged `/a` with every query, but not `/a%20`. So did the pattern `^/a $`. And `/img/*/thumbs/*` emptied `/img` with no `widened_to`.

**Cause.** The intake cut the query off and parsed the rest as a whole key, which trims it. And any key that ended in `/*` was taken to have named its own folder, as was any prefix.

**Fix.** The last spaces of a part of a key are escaped before it is parsed. A key names its own reach only if nothing before its last wildcard looks like a pattern or a placeholder.

**Tests.** `a_wildcard_reaches_a_page_whose_path_ends_in_a_space` and `the_reply_says_what_a_pattern_was_widened_to`.
