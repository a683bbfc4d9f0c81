# Enforcing the tier behind defeated the observing front's own tag purges

**Found by** a model tester of the pilot.

**Seen.** Both of the site's bans got 200, and Larkspur's purge was `done`. The front served the old page until it expired.

**Cause.** Once it enforced, the cache behind removed the tag headers. The front stored its replies all the same, so neither system could find them by tag.

**Fix.** A cache that has removed tags says `Larkspur-Tags: removed` in place of `hidden`, and an observing one stores no such reply. The manual says to enforce from the front backwards.

A signed request for the tags would keep the front warm, and was not tried. It would add a header to every observed fetch, and would need this rule too, for a front that rewrites URLs.

**Cost.** Such a front passes each read of a tagged page to the tier behind, as it will once it enforces. The server behind must be of this release. The first fix left out the built-in edge, whose replies for tagged pages now have the line too.

**Tests.** `test_an_observing_cache_keeps_no_page_whose_tags_a_cache_behind_has_removed`, and the same for `a_built_in_edge`.
