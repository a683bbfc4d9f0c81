# Former voters founded an era

A model tester of the operator's tools started two moved intakes from old copies of their folders, cut off with one edge. They formed a second network. After the heal the real intakes
recovered in its era, and confirmed that edge without the purges that it had missed.

**Cause.** Voters that all answered could recover in any era that they were shown, if they had only been in the first.

**Fix.** They recover in a drawn era only if one of them has recovered in it before, which its count of writes shows. Otherwise they found the next, and every edge empties its cache.
Putting a hash of the voters into the era's name was dropped, since it would have made two draws likelier to share a name.

A second attempt stopped the second network too, where the old machines start on copied folders: [a copy now shows](a-copied-disk-undid-a-revocation.md), and founds no era.
Their own last disks never could, since a majority of each list of voters has saved the next.

**Still open.** Snapshots of whole disks form a second network while they are cut off. Such a majority has the same bits, and hears the same silence, as one that restarted just after the snapshots
while the rest had died. That one must go on, so only giving up eras would stop this. Copies of the folders of *every* former voter go on too, as every voter answers.

**Cost.** 20 s without purges at such a heal.

**Tests.** `an_era_of_former_voters_does_not_stand_in_for_the_present_voters_purges`, and `known_issue_copies_of_former_voters_form_a_second_network_while_they_are_cut_off`.
