# Children shared a personal page that their shield had composed

**Found by** a model tester of the fixes to shields.

**Seen.** A shield's config stored a personal page that its children would not, and reached it by ESI, SSI, a restart or an internal redirect. Every kind of child gave Alice's page to Bob.

**Cause.** A child that may not store a shared reply asks the origin. For a composed page that gave raw templates, so shields had been made to call every composed reply the reader's own.

**Fix.** The label now says both things: whether the reply is the reader's own, and whether it is composed. For a shared, composed reply that it may not store, the child asks the shield once more, with a demand that refuses copies. The gate then calls every copy purged for that request and its fragments, and it waits for no other reader's fetch.

Counting a restart as composing only when the URL has changed would have mended one case of four, and left two rules.

**A wrong turn.** At first every composed copy counted as shared. A model tester found that an app's `private` beside `X-Accel-Redirect` then had it called twice, which used up one-time links. A stored error page under status 503 was fetched again in an outage, and the failure replaced it. So the shield now looks at what the origin said of the copy itself, and keeps a fetch for one reader under a key of its own.

**Cost.** Each read of such a page takes two requests to the shield, and a fetch of the page and of each fragment. So does a template that has no lifetime, under a child that would not store it, since nothing tells it from a personal one. It then fails while the origin does. The demand's partition has given up a bit for the flag.

**Fragments.** A fragment's headers never reach a child, so at first the shield's rules alone shared it. A stamp now says whether the origin forbade sharing, and a shield gives no such copy to a child's page.
The exception is a page that is a hit with such a mark itself. The child has then seen the mark and not asked again, so it overrides it too. Without that, a site whose origin marks everything `no-store` would lose all its stored fragments.
A site that overrides the marks of fragments alone does lose them, for its children's readers. Varnish at first dropped the refused object, and its readers then queued for each other's fetches. It now keeps the newest.

**Still open: a child's own rule.** It does not hold for a fragment, for a composed page whose origin has given it a lifetime, or for a reply that led to a restart or redirect. No fix is possible for the fragment while any are stored.
Take two children that differ only in a rule about one header. They send the same request, and the shield has sent the page's headers before it meets the fragment. So it must give both the stored fragment, or neither.
`test_a_fragment_that_only_a_childs_own_rule_withholds_reaches_no_other_reader` is expected to fail.

**Still open: a template with no lifetime fails with its origin.** An nginx child without `proxy_cache_valid` answers 503 where its shield has a copy, as 0.3.0 did not. With no shield that child fails too, as it stores no such page.
Falling back on the shared copy would mend it, but to both tiers this page and an account page with no headers look the same. The second would then reach other readers whenever the origin failed, so no fix is possible that keeps both promises.
`test_a_template_with_no_lifetime_outlasts_its_origin_at_a_child_as_at_its_shield` is expected to fail.

**Tests.** `tests/caches/test_composing_tiers.py`, and for the built-in child `a_page_that_a_shield_composed_of_such_a_copy_is_asked_of_the_shield_once_more`.
