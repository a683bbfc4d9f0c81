# A log that was damaged before it had joined a network was refused for good

**Found by** the outside check of the promises, once in 13 runs, when it put back a copy from an intake's first second.

**Seen.** The copy's checkpoint could not be read. The intake said that its folder was from before a restore, and two empty intakes joined its network for a moment.

**Cause.** Damage may have cost frames, so the log did not count as blank. It named no network, and so passed for a log of the one that has no identity.

**Fix.** Such a log is blank, and its intake stays outside until it hears a report. It still counts as lacking frames when it recovers.

**Test.** `a_log_that_was_damaged_before_it_was_in_any_network_joins_its_peers`.
