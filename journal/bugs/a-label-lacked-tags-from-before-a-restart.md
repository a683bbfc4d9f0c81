# A Varnish shield's label lacked the tags from before a restart

**Found by** a model tester of Varnish and nginx.

**How it showed.** VCL followed a redirect by a restart. A purge of the redirect's tag never reached the child.

**Cause.** The label was that of the last object alone.

**Fix.** After a restart that follows a lookup, the label says unknown. Adding up the keys would not do, since the first reply may also be private, or live for less time.

**A wrong turn.** At first `vcl_hash` counted as a lookup, but Varnish runs it for a restart from `vcl_recv` too. Children then kept nothing from such a shield, which `tests/caches/generate.py --first 615331071 --cases 1` showed.

A model tester then found what that had opened. A pass whose fetch is abandoned meets neither a lookup nor `vcl_deliver`, so children stored the maintenance page that `vcl_synth` restarted to, under the URL of the cart. `vcl_synth` now counts too, which `test_a_child_keeps_no_page_that_its_shield_restarts_to_after_an_abandoned_pass` shows.

**Cost.** Children do not keep such pages.

**Test.** `test_the_tags_of_a_reply_that_the_shield_follows_purge_the_child` and `test_a_child_keeps_the_pages_of_a_shield_that_restarts_before_any_lookup` in `tests/caches/test_varnish_tiers.py`.
