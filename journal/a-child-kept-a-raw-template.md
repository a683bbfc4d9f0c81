# A child kept a raw template

**Found by** a model tester of shields.

**Seen.** Only the shield assembled ESI. While a child's agent restarted, the child asked the origin, and stored the template for its whole lifetime.

**Cause.** A child passes over a shield that is dead or behind, and any shield until its own agent is confirmed. It cannot know that the shield would have assembled the page.

**Still open, and not tried.** Storing nothing from the origin would mend it, but every child would then stop caching while its shield is down. Doing so only until its first confirmation would mend the restart alone.

**Test.** `test_a_child_keeps_no_template_from_a_moment_without_its_shield` is expected to fail.
