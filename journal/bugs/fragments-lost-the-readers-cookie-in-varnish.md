# Behind a Varnish shield, fragments lost the reader's cookie

**Found by** a model tester of clients and caches.

**Seen.** Both tiers took `Cookie` off a page and left it on its ESI fragments. Every reader who had logged in got the guest's fragment.

**Cause.** The shield assembled the page from the request that the child had made for the template.

**Fix.** A child whose VCL assembles ESI, and changes `Cookie` or `Authorization`, says so in its demand, and gets the template. If its VCL tells fragments from pages by `req.esi_level` or `req_top`, it fetches them from the origin, since the shield would take them for pages.
A shield whose `vcl_deliver` switches `resp.do_esi` on could assemble what it has labelled a template, so its children keep nothing.

| Weighed, and not built | Why not |
|---|---|
| Send the shield the reader's cookie for the fragments | A shield with another VCL might store what it fetched with that, and other shields would pass it to the origin |
| Leave ESI to every child that can assemble it | It changes where the work is done for sites that are served rightly now |

**A wrong turn.** At first a shield left ESI to the child even if its own VCL kept readers from fragments by `req.esi_level`, and so answered the child's with 403. A model tester of caches found that.
Such a shield now assembles, unless the demand says that the child asks the origin for fragments (`test_a_shield_that_keeps_readers_from_fragments_is_asked_for_none`). So where only the shield's VCL reads the level, fragments still lack the cookie.
`test_a_fragment_gets_that_cookie_if_only_the_shield_tells_fragments_from_pages` is expected to fail.

**Cost.** Such children store the template and its fragments. Those that read `req.esi_level` each fetch a fragment once from the origin. A shield of 0.3.0 assembles as before.

**Test.** `test_a_fragment_gets_the_cookie_that_the_child_takes_off_its_page`.
