# A child went past its former shield's access control

**Found by** a model that read the upgrade notes.

**How it showed.** A child that still named a Varnish or nginx as its shield gave guests pages which only that cache's config had barred.

**Cause.** The former shield's 501 had no label, so the child asked the origin.

**Fix.** Varnish and nginx label their refusal of a signed demand, and the child passes it on.

**Cost.** Such a child gives 501 for every miss until its config is mended. It still asks the origin if the former shield is down, or if a tunnel or balancer hides its address.

**Test.** `test_a_child_does_not_go_past_the_access_control_…` in `tests/caches/test_children.py`.
