# Two things that only a Varnish shield does miss some of its child's readers

Both are open. Neither gives a reader another's page or a purged one, and neither shows if the child has the shield's lines too.

## A pass gets the raw template

**Found by** a model tester of clients and caches.

**Seen.** Only the shield had `do_esi`. A reader with a cookie, or a `POST`, got the template from the child.

**Cause.** A child sends what it passes straight to the origin.

| Weighed, and not built | Why not |
|---|---|
| Send passes through the shield | A child cannot know beforehand which pages are templates, so all of every site's passes would move. One that outlasts the shield's timeout would reach the origin twice, which a `POST` must not |
| Ask the shield once markup shows | The origin gets the request twice, and the reply may have begun |
| Have the child assemble any markup that it sees | It would also run ESI that a visitor has written into a page for which the shield has it off |

**Test.** `test_a_request_that_a_child_passes_gets_the_page_that_only_its_shield_assembles` is expected to fail.

## A header for some readers is missing

**Found by** a model reader of the same bug in nginx.

**Seen.** The shield's `vcl_deliver` added a header for requests with `Origin`. The child kept the reply to one without, and gave that to all.

**Cause.** The shield withholds a reply's keys only if the request has a header that `vcl_deliver` reads.

| Weighed, and not built | Why not |
|---|---|
| Withhold them for every request | One test of a debugging header would stop all children caching, also those with the same VCL, which serve rightly now |
| Add the header's name to `Vary` | That reaches browsers, and would publish the names of secret headers |

**Test.** `test_a_header_that_a_shield_adds_for_some_readers_reaches_them_after_another_has_read` is expected to fail.
