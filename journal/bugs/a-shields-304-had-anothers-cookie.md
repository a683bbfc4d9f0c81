# A shield's 304 had another reader's cookie

**Found by** a model tester of clients and caches.

**Seen.** A shield stored replies with `Set-Cookie`. When a built-in or Varnish child revalidated its copy there, Bob got Alice's session cookie.

**Cause.** Both children checked a shared reply only if it had a body. A 304 has the copy's headers, and so does a 416.

**Fix.** The built-in child judges those two like any other reply. Varnish runs no filter after a 304, so the module cannot see what VCL makes of one. It refuses a shared 304 that has `Set-Cookie`, `private` or `no-store`. nginx already refused it.

**Cost.** Such a revalidation goes to the origin, even where the child's VCL would have removed the cookie. A VCL rule about some other header of a 304 is not seen.

**Tests.** `test_a_child_takes_no_cookie_from_a_304_that_its_shield_has_shared`, and the last two cases of `a_shields_copy_that_this_edge_would_not_share_goes_to_no_reader`.
