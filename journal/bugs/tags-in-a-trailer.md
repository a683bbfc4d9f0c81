# Tags in a trailer never purged a child's copy

**Since then,** [no reader joins such a body](../bodies-that-await-trailers.md). That replaced the fixes and tests for joiners below, and closed what they left open.

**Found** by a model tester of shields. A child kept a page whose `Surrogate-Key` came after the body, and served it after `done`.
On one edge, a reader who joined such a body after the purge got it too.

**Cause.** The shield labelled a reply when its head came, before it could know all its keys.

**Fix.** A body of unstated length is labelled as known only once it is whole. The child waits up to 400 ms for that, and
otherwise gets it unlabelled as it arrives. Readers who joined another's body get a reset if such a trailer ends it. Resetting the
child's stream was rejected, since the page could then never be read through a shield.

**Cost.** A child's first byte of a chunked page comes up to 400 ms later, and a slower page costs it a second request to the
shield.

**Test.** In `crates/proxy`: `tiers::a_child_does_not_keep_a_reply_whose_tags_come_in_a_trailer` and
`bodies::a_body_whose_trailer_forbids_sharing_is_whole_only_for_its_own_reader`.
