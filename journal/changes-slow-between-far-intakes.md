# A change can take over a second between far intakes

**Found by** the outside check of the promises. It is still open.

**Seen.** In the simulator, with four commands a second at different intakes, the 95th percentile was 0.4 to 0.9 s under loss alone, and 0.7 s with the usual intakes under loss and a partial split. With five intakes on five continents, 10% loss and a partial split at once, the slowest took 1.0 to 1.3 s in five seeds.

**Cause.** Probably the rounds themselves: an intake that does not lead needs two round trips to a majority, and a rival's turn adds more. That was not traced.

**Fix.** None was tried. The check on real processes was not repeated.

**Test.** `known_issue_rival_changes_at_far_intakes_are_in_force_within_a_second_under_loss_and_a_partial_split`.
