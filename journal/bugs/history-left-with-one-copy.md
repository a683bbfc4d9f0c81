# The history was left with one copy

**Found by** model testers of the core and of the operator's tools.

**Seen.** With the link from an intake to its keeper cut, one lost disk took all its purges since. After an intake was added beside a dead one, the only copy stayed with the former keeper, and look-ups got 404.

**Cause.** The list of intakes alone said who copies from whom, whatever each held or could reach.

**Fix.** Intakes compare what they hold every second. A keeper copies from any that has more than the keepers do. An intake that has not reached its keeper for 10 s names the next voter as a stand-in. A look-up asks the other intakes if the keepers lack the record.

**Cost.** A stand-in copies the whole stream, and keeps it within its cap until it expires. That also happens when a keeper is down for over 10 s, or runs 0.3.0 for that long beside newer intakes. A cut's first 11 s or so still have one copy until then.

**Test.** `another_intake_stands_in_for_a_keeper_whose_link_is_cut` and `history_comes_back_from_an_intake_that_is_no_longer_its_keeper`.
