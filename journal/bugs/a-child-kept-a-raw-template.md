# A child kept a raw template

**Found by** a model tester of shields.

**Seen.** Only the shield assembled ESI. While a child's agent restarted, the child asked the origin, and stored the template for its whole lifetime.

**Cause.** A child passes over a shield that is dead or behind, and any shield until its own agent is confirmed. It cannot know that the shield would have assembled the page.

**Fix.** In two parts.

- A child that cannot name its purges demands only its table, and refuses copies. The shield then fetches the page and its fragments for that reader, which is as safe as the child's own fetch.
  A built-in shield composes nothing, and refuses. One of 0.3.0 ignores the flag, so the child takes only a label that calls the reply its own. A child that has a copy still asks the origin, to get a 304.
- A child keeps no reply from the origin that has `X-Accel-Redirect`, or ESI or SSI markup that it does not assemble. Varnish has stored the object by the time that the body ends, so the module purges a key that only such copies carry.

| Weighed, and not built | Why not |
|---|---|
| Keep nothing from the origin | Every child would stop caching while its shield is down |
| Keep it until a shield answers again | A child that has only hits never finds out. A page whose label never fits would never be kept |
| Keep it for a few seconds | Every page is then checked that often in an outage, and under a frozen shield nginx waits out its timeout each time |

**A wrong turn.** At first a cache that has a shield, and is asked as one, kept no `X-Accel-Redirect` either. Its label then had no keys, so a tag that it hid did not purge what its child followed the redirect to.

**Another.** A Varnish or nginx shield that had shields of its own named that key in its labels. After a soft purge, a child then dropped a sound copy if the 304 came from another shield than the body had, or the body from the origin.
The outside checker showed it as `no-over-purge`, in two of four runs with shields. Labels now leave the key out (`a_shield_that_has_shields_too_renews_the_copy_of_one_that_has_none`).

**Two more**, found by a model tester. Any `<!--#` counted as SSI, even a comment's row of `#`, so a command's name must now follow. And a built-in edge that was in its own list took its 508 for a shield that it had passed over, and never kept such a page.
It now remembers which shield it is, from its first own miss on (`an_edge_that_is_its_own_shield_keeps_a_page_with_markup`). Varnish does the same (`test_a_shield_with_its_childrens_vcl_keeps_markup_that_no_tier_assembles`).
So does each worker of an nginx, for each location (`test_a_cache_that_is_its_own_shield_keeps_a_page_with_markup`, and the class `OwnShield`). Where a variable names the shield, only the request that met itself counts.

**Cost.** While a child passes its shield over, each read of a template reaches the origin, also on a site where no tier assembles it. Other bodies are searched once, and Varnish and nginx hold up to 4 MiB of each for that.
A starting child's misses each reach the origin, as before, but a Varnish or nginx shield now stores them apart. Three decoders are new dependencies.

**What remains.** While the shield is dead or behind, readers get what the origin sends, as with no shield. A child cannot see other changes that only its shield would make, such as a restart by a rule of its VCL.

**Tests.** In `tests/caches/test_composing_tiers.py`: `test_a_child_keeps_no_template_from_a_moment_without_its_shield` and the next two. In `crates/proxy`: `a_child_keeps_no_template_that_it_fetched_past_its_shield`.
The first of these, as an expected failure, also failed for a second reason: its nginx shunned the shield for 10 s after one failure. It now has `max_fails=0`.
