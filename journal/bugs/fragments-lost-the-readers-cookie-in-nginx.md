# Behind an nginx shield, fragments lost the reader's cookie

**Found by** a model tester of clients and caches.

**Seen.** Both tiers had `ssi on`, took `Cookie` off a page, and left it on its fragments. Every reader who had logged in got the guest's fragment.

**Cause.** The shield assembled the page from the request that the child had made for the template.

**Fix.** A child whose location has `ssi on`, and sets `Cookie` or `Authorization`, says so in its demand. The shield then sends it HTML as it is stored (`modules/nginx/assembly.c`).

**Cost.** Such children store the template, and ask for each fragment themselves. A shield of 0.3.0 assembles as before.

**Open.** A shield whose server has an `internal` location assembles as before. A child that asked it for a fragment there would get 404, and so break the page for guests too.
The shield cannot tell how the child will fetch its fragments. Opening such locations to children would open them to whoever has captured a demand. Sending the child's fragments to `@origin` loses their location's lines, which once let guests past `auth_request`.
`test_an_internal_fragment_gets_the_cookie_that_the_child_takes_off_its_page` is expected to fail. A child's location with no cache does not ask for the template either.

**Test.** `test_a_fragment_gets_the_cookie_that_the_child_takes_off_its_page` in `tests/caches/test_nginx_shield.py`.
