# After a removal and the way back, an empty intake never returns

**Found by** a model tester of restores. The manual's way back takes `index` out of the configs. An intake that then got an empty disk waited for good beside ready peers. If one real folder is missing at the way back, none comes up.

**Cause.** Without a table an intake takes its place in the list for its index, and after a removal that is another's.

**Open, not tried.** It could take its city's index from a peer's roster, which changes how intakes start. Its old `index` in the config brings it back, and the manual now says so.

**Test.** `known_issue_an_empty_intake_finds_its_index_after_the_way_back`.
