# A wildcard after `#` or `?` in a name was `Completed`, and missed

**Found by** a model tester of the feed.

**Seen.** `/Issue # 5/*`, `/books/C#*` and `/faq/why?-*` purged nothing.

**Cause.** ` # ` began a comment unless the key ended in an extension, and a name with either sign was a pattern only in one special case.

**Fix.** A wildcard after `#` makes the name a pattern. What follows ` # ` is also read as a name if it is a number, or ends as a path or a pattern does, in a prefix too.
For `?`, a file with that sign in its name now carries the key for every query of the part before it.

I first meant to read `/faq/why?-*` as a pattern of names too. But then `/search?q*` would have purged its whole host.

**Cost.** `/a#*` now purges its folder, and `/a#b*c` at the top level gets 400. A model tester showed the same of a comment that ends in `*`, which at the top level empties the host.
That stays, since `/Track # 1*` means just that. A comment also got a narrow token 403, which is mended.

**Test.** `no_item_that_a_script_has_mangled_is_completed_and_misses`.
