# The manual's line for ESI at children gave readers the raw template

**Found by** a model tester of clients and caches.

**Seen.** `set req.esi = false` does not compile in VCL 4.1. In 4.0, with the usual ESI lines on both tiers, the child served the template and kept it.

**Cause.** The shield had removed `Surrogate-Control`, by which the child's VCL would have known to assemble it. Children that are not Varnish got the template too.

**Fix.** A Varnish child says in its demand that it takes ESI. Only such a child gets a template, and the label then has it assemble that. `larkspur.leave_esi_to_child()` is the line for VCL 4.1, and the old one now works in 4.0.

**Cost.** A Varnish child of 0.3.0 gets the assembled page, and does not keep it.

**Test.** `test_a_shield_leaves_esi_only_to_a_child_that_assembles_it`.

**A VCL that switches ESI off.** A model tester of caches found that a child still served the template if its VCL had `else { set beresp.do_esi = false; }`, since the module set `do_esi` only before that ran.
It now looks again as the filters open. If none parses ESI, it puts Varnish's own list for ESI in their place, so a `beresp.filters` without `esi` does not hold for such a template.
The test is `test_a_child_whose_vcl_switches_esi_off_for_other_pages_assembles_a_template`.
