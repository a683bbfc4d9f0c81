# After a removal and the way back, an empty intake never returned

**Found by** a model tester of restores. The manual's way back takes `index` out of the configs. An intake that then got an empty disk waited for good beside ready peers.

**Cause.** Without a table an intake takes its place in the list for its index, and the list for the network's first. After a removal neither holds, and its new log was already marked with that index.

**Fix.** A peer that its config lists shows it a signed roster of a network that began with another list. If its log and table are still blank, it deletes the log, writes its index from that roster to the file `index` in its data folder, and starts again as a new process.
Changing the index in a running intake was dropped on paper, since nearly every part is built around it. An edge's roster does not count, since a lost network's edges would then spoil a restore.

**Cost.** One more start, of about a second.

**Still so.** If one real folder is missing at the way back itself, none comes up, since no peer is in a network whose roster it could sign. That takes a restore from the backup.

**Test.** `an_empty_intake_finds_its_index_after_the_way_back`.
