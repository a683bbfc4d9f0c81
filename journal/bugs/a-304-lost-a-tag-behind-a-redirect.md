# A 304 lost a tag behind a redirect

**Found by** `tests/caches/generate.py --first 54116642 --cases 1`, on one nginx.

**Seen.** A reply with `X-Accel-Redirect` led to a page, and both had a new tag. The page's copy was renewed by a 304 that named it. After a purge of that tag was `done`, readers of the page's own URL still got the old version.

**Cause.** A 304 adds no key that is the request's own, or random queries would make a stamp grow for ever. The request's keys include the tags of a reply that led to it, so the page's own tag was left out with them.

**Fix.** Every tag in the 304's headers is added. Only a shield's label can hold spellings, and there the earlier reply's keys no longer count as such.

**Cost.** Behind a shield, a renewed copy may gain keys of the earlier reply that are not its own, and so be purged once too often.

**Tests.** `a_304_adds_a_tag_that_the_reply_which_led_to_it_has_too` and `a_shields_304_adds_a_hidden_tag_that_the_reply_which_led_to_it_has_too`.
