# A shield mixed what its child kept apart

**Found by** a model tester of shields.

**How it showed.** Through a Varnish or nginx shield, `https` readers got the redirect meant for `http`, and guests an authorised page. Pages that only one tier refused to store went to other readers.

**Cause.** Each tier went by its own cache key and its own rules of storing, and neither told the other.

**Fix.** Three rules. The demand carries a *partition*: whatever the child's key has besides the host and URL that it sends, which the shield adds to its own key. A shield labels nothing as known that it
would not store. And the label says whether the reply was fetched for this very request; if not, a child that would not store it asks the origin.

Giving every child's key to the shield would have been simpler, but then no shield could share a copy with its children. A list of headers that forbid storing would have missed operators' own rules.
Two first attempts were wrong. The digest was keyed by a secret of each server, so no two children shared a copy. And Varnish calls an expired reply uncacheable, which would have sent every
read of a page with `max-age=1` to the origin, so VCL is now shown such a reply as just fresh.

A second tester found two more faults. Varnish keeps `beresp.uncacheable` over a retry, so under a shield that tells browsers `no-store`, a child did not keep the origin's reply either. And a body that the shield had
renewed by date counted as the reader's own.

**Cost.** One more origin request a page for each distinct key, and one for each read that the shield has stored and the child will not. Both headers use bits that 0.3.0 left zero. It ignores the partition, and distrusts the validators of a reply that was fetched for it, so upgrade both tiers.

**Test.** `PersonalPages` in `tests/caches/test_tiers.py`, on all nine pairs, and `test_a_shield_mixes_nothing_that_the_childs_vcl_keeps_apart` and its neighbours in `tests/caches/test_varnish_tiers.py`.
