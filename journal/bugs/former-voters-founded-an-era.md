# Former voters founded an era

A model tester of the operator's tools started two moved intakes from old copies of their folders, cut off with one edge. They formed a second network. After the heal the real intakes
recovered in its era, and confirmed that edge without the purges that it had missed.

**Cause.** Voters that all answered could recover in any era that they were shown, if they had only been in the first.

**Fix.** They recover in a drawn era only if one of them has recovered in it before, which its count of writes shows. Otherwise they found the next, and every edge empties its cache.
Putting a hash of the voters into the era's name was dropped, since it would have made two draws likelier to share a name.

A second attempt stopped the second network too, where the old machines start on copied folders: [a copy now shows](a-copied-disk-undid-a-revocation.md), and founds no era.
Their own last disks never could, since a majority of each list of voters has saved the next.

Snapshots of whole disks still formed one. This entry used to say that only giving up eras would stop it, since such a majority looks like one that has restarted while the rest died.
That holds only if it need not hear the edges. Now [it must hear half of them](a-copied-disk-undid-a-revocation.md), and any that has a later roster tells the snapshots that they were removed.

**Still open.** They form a second network if half of the servers in their own census are cut off with them and none of those knows of the later roster, or if that census is empty.
Snapshots or copied folders of *every* former voter go on too, as every voter answers. To them it looks like a power cut, from which the network recovers with no edge and no operator.
Making them wait for the fleet as well was not tried. It would keep intakes from starting before their edges.

**Cost.** 20 s without purges at such a heal.

**Tests.** `an_era_of_former_voters_does_not_stand_in_for_the_present_voters_purges`, `snapshots_of_former_voters_form_no_network_out_of_reach_of_most_of_the_fleet`, and `copies_of_former_voters_form_a_second_network_while_they_are_cut_off` (a former expected failure).

**Since then.** That expected failure went with the design that it tested: see [coming back without a wipe](../coming-back-without-a-wipe.md).
