# Former voters founded an era

A model tester of the operator's tools started two moved intakes from old copies of their folders, cut off with one edge. They formed a second network. After the heal the real intakes
recovered in its era, and confirmed that edge without the purges that it had missed.

**Cause.** Voters that all answered could recover in any era that they were shown, if they had only been in the first.

**Fix.** They recover in a drawn era only if one of them has recovered in it before, which its count of writes shows. Otherwise they found the next, and every edge empties its cache.
Putting a hash of the voters into the era's name was dropped, since it would have made two draws likelier to share a name.

**Still open.** While they are cut off, the old copies are a second network. To them that is a restart of a bare majority, so only giving up eras would stop it.
The model checker has no former voters, so this rule is checked by a script alone. It only takes a way to recover away.

**Cost.** 20 s without purges at such a heal.

**Tests.** `an_era_of_former_voters_does_not_stand_in_for_the_present_voters_purges`, and `known_issue_copies_of_former_voters_form_a_second_network_while_they_are_cut_off`.
