# Children shared a personal page that their shield had composed

**Found by** a model tester of the fixes to shields.

**Seen.** A shield's config stored a personal page that its children would not, and reached it by ESI, SSI, a restart or an internal redirect. Every kind of child gave Alice's page to Bob.

**Cause.** A child that may not store a shared reply asks the origin. For a composed page that gave raw templates, so shields had been made to call every composed reply the reader's own.

**Fix.** The label now says both things: whether the reply is the reader's own, and whether it is composed. For a shared, composed reply that it may not store, the child asks the shield once more, with a demand that refuses copies. The gate then calls every copy purged for that request and its fragments, and it waits for no other reader's fetch.

Counting a restart as composing only when the URL has changed would have mended one case of four, and left two rules.

**A wrong turn.** At first every composed copy counted as shared. A model tester found that an app's `private` beside `X-Accel-Redirect` then had it called twice, which used up one-time links. A stored error page under status 503 was fetched again in an outage, and the failure replaced it. So the shield now looks at what the origin said of the copy itself, and keeps a fetch for one reader under a key of its own.

**Cost.** Each read of such a page takes two requests to the shield, and a fetch of the page and of each fragment. So does a template that has no lifetime, under a child that would not store it, since nothing tells it from a personal one. It then fails while the origin does. The demand's partition has given up a bit for the flag.

**Still open.** A child's own rule does not hold for a composed page whose origin has given it a lifetime, or that was reached by a redirect and has no mark of being personal. A child judges the headers that it gets. Those of a fragment, or of a reply that led to a restart, never reach it, so the shield's rules alone share these, as for its own readers, unless the child has asked again. The shield cannot run the child's rules, and has sent the page's headers before it meets a fragment. The one sure remedy is to give children no stored fragment at all, which is what ESI is for. `test_a_fragment_that_only_its_shield_would_store_reaches_no_other_reader` is expected to fail.

**Tests.** `tests/caches/test_composing_tiers.py`, and for the built-in child `a_page_that_a_shield_composed_of_such_a_copy_is_asked_of_the_shield_once_more`.
