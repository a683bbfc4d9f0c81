# Children shared a personal page that their shield had composed

**Found by** a model tester of the fixes to shields.

**Seen.** A shield's config stored a personal page that its children would not, and reached it by ESI, SSI, a restart or an internal redirect. Every kind of child gave Alice's page to Bob.

**Cause.** A child that may not store a shared reply asks the origin. For a composed page that gave raw templates, so shields had been made to call every composed reply the reader's own.

**Fix.** The label now says both things: whether the reply is the reader's own, and whether it is composed. For a shared, composed reply that it may not store, the child asks the shield once more, with a demand that refuses copies. The gate then calls every copy purged for that request and its fragments, and it waits for no other reader's fetch.

Counting a restart as composing only when the URL has changed would have mended one case of four, and left two rules.

**A wrong turn.** At first every composed copy counted as shared. A model tester found that an app's `private` beside `X-Accel-Redirect` then had it called twice, which used up one-time links. A stored error page under status 503 was fetched again in an outage, and the failure replaced it. So the shield now looks at what the origin said of the copy itself, and keeps a fetch for one reader under a key of its own.

**Cost.** Each read of such a page takes two requests to the shield, and a fetch of the page and of each fragment. So does a template that has no lifetime, under a child that would not store it, since nothing tells it from a personal one. It then fails while the origin does. The demand's partition has given up a bit for the flag.

**Fragments.** A fragment's headers never reach a child, so at first the shield's rules alone shared it. A stamp now says whether the origin forbade sharing, and a shield gives no such copy to a child's page.
Varnish at first dropped the refused object, and its readers then queued for each other's fetches. It now keeps the newest.

At first there was an exception for a page that was a hit with such a mark itself, since the child had then seen the mark and not asked again. A model tester broke that with a shield that removed the page's `Set-Cookie`.

**A child's own rule.** It did not hold for a fragment, for a composed page with a lifetime, or for a reply that led to a restart. An earlier note called that impossible to mend, since two children that differ in one rule send the same request. They need not.
The demand now has a digest of the child's rules, with a bit for whether they may withhold what the origin allows, and a flag for an nginx that stores nothing without a lifetime.
A shield with the same digest has applied those rules itself, which also replaces the exception. Any other gives the child no unseen copy that they might withhold.
Only VCL decides on a restart, and by then the copy has been used. So the label says so, and the child asks again. nginx stores no reply that leads to another.

| Weighed, and not built | Why not |
|---|---|
| A child with rules asks again for every composed page | It repeats fetches that were its own, and uses up one-time links |
| No digest, only the bit | Nearly every VCL has such a rule, so tiers with one VCL would share no fragment |

**Its cost.** Under a shield with other rules, each read by such a child fetches every fragment, and any page that a restart or redirect leads to, stored error pages included. So does a site whose tiers override the origin's marks in different words.
The demand has one more word, which a shield of 0.3.0 takes for a key. Such a shield still shares those copies.

**Still open: a template with no lifetime fails with its origin.** An nginx child without `proxy_cache_valid` answers 503 where its shield has a copy, as 0.3.0 did not. With no shield that child fails too, as it stores no such page.
Falling back on the shared copy would mend it, but to both tiers this page and an account page with no headers look the same. The second would then reach other readers whenever the origin failed, so no fix is possible that keeps both promises.
`test_a_template_with_no_lifetime_outlasts_its_origin_at_a_child_as_at_its_shield` is expected to fail.

**Tests.** `tests/caches/test_composing_tiers.py`, and for the built-in child `a_page_that_a_shield_composed_of_such_a_copy_is_asked_of_the_shield_once_more`.
