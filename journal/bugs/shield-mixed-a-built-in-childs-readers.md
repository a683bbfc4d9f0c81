# A Varnish or nginx shield mixed readers whom its built-in child keeps apart

**Found** by a model tester of shields. `https` readers got the redirect that was made for `http`, and a guest got a page that was
made for `Authorization`.

**Cause.** The child's key has the scheme and the kind of reader, and the shield's config need not. The shield may also store what
the child's rules call personal.

**Fix.** The demand names the reader's class, which the shield adds to its key. A child asks the origin if a shield's copy is one
that its own rules would give to one reader only. Sending every read with a cookie past the shield was the simpler plan, but most
browsers have one.

**A wrong turn.** A body that a 304 had confirmed for a child's own request was not called its own. A model tester of the fix
found that a `no-cache` page then cost the origin a 304 and a whole page for each read.
`tiers::a_body_that_the_origin_confirms_for_a_child_is_that_childs_own` shows that. The same tester found that the
child took a shared 403, and any shared reply whose label had no keys. It now judges those too.

**Cost.** A Varnish or nginx shield fetches a page once for each class that reads it: by scheme, and for guests, readers with
cookies and those with `Authorization`.

**Test.** In `crates/proxy`: `tiers::a_child_tells_its_shield_which_readers_it_keeps_apart`,
`tiers::a_shields_copy_that_this_edge_would_not_share_goes_to_no_reader` and
`tiers::a_shield_keeps_apart_what_a_childs_own_key_does`.

A page with `no-cache` and only a `Last-Modified` still costs the origin a 304 and a whole page for each read of a Varnish or nginx
child. A date does not show that the body is this reader's, so that cost stays.
