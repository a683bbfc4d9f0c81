# A goodbye was lost in a short outage

**Found by** a model tester of the manual's assumptions.

**Seen.** An edge stopped cleanly while its link was down for 3 s. A change of origin then waited 75 minutes.

**Cause.** All copies of the goodbye went out in one instant, and nothing answered them.

**Fix.** A new message is repeated until a majority has answered, for 5 s at most. After that the server warns, and its next process or `node give-up` ends the wait.

**Cost.** A stop takes 5 s if no majority answers, as with intakes of 0.5.0.

**Tests.** `a_goodbye_is_repeated_until_…`, `an_operator_can_give_up_only_…` and `a_dead_edge_that_is_given_up_…`.
