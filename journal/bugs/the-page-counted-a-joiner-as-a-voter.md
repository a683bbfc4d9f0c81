# The live page counted a joining intake as a voter

**Found by** a model tester of the operator's tools.

**Seen.** With one of three intakes dead and its successor added but not yet started, every page said that purges were refused. They got 200.

**Cause.** The page worked out the majority over every intake that was not removed. `LarkspurMajorityAtRisk` also summed over them, so a joiner that was up hid the risk.

**Fix.** The page counts voters, and shows the others as joining or leaving. The alert goes by a new gauge, `larkspur_voting_intakes_up`.
The page also no longer advises stopping an unguarded cache's agent, which releases no receipt.

**Cost.** The example alerts have to be installed again.

**Tests.** `check_only_voters_count` in `tests/status-page/browse.py`, and `the_metric_of_the_majority_counts_only_voters_that_are_up`.
