# A change can take over a second between far intakes

**Found by** the outside check of the promises. It is still open.

**Seen.** In the simulator, with four commands a second at different intakes, the 95th percentile was 0.4 to 0.9 s under loss alone, and 0.7 s with the usual intakes under loss and a partial split. With five intakes on five continents, 10% loss and a partial split at once, the slowest took 1.0 to 1.3 s in five seeds.

**Cause.** With no rival, under the same faults, a change takes up to 0.86 s: a bid, a proposal and a majority's commit, and then the push. So one that waits out any of a rival's round trips can miss the second.
An intake also bids as soon as its change has lost, though the winner may have carried it.

**Tried.** Three rules for bidding, with the rules of agreement unchanged. These are the slowest changes in the test's five seeds, in milliseconds:

| Rule | 0 | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| As it is | 1,497 | 979 | 1,203 | 1,414 | 1,395 |
| A loser stays quiet for the rest of the winner's turn | 960 | 1,276 | 972 | 1,120 | 956 |
| A loser bids ahead only after its second loss | 947 | 1,488 | 1,107 | 995 | 924 |
| Turns are half as long | 1,097 | 1,171 | 1,043 | 1,081 | 1,116 |
| As it is, with no rivals | 580 | 587 | 860 | 819 | 539 |

None keeps the promise, and the first two weaken the rule by which no change starves, so none was kept. What is left to try is a lasting leader near the majority, which proposes others' offers with no change of its own.
The check on real processes was not repeated.

**Test.** `known_issue_rival_changes_at_far_intakes_are_in_force_within_a_second_under_loss_and_a_partial_split`.
