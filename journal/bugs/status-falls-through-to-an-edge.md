# `larkspur status` exited 0 for a dead intake

**Found by** a model tester of the operator's tools.

**Seen.** On a machine with both roles, plain `larkspur status` showed the edge once the intake was down. An upgrade script would have gone on to stop the next intake.

**Cause.** The command took the first default port that answered.

**Fix.** It does not try the edge's port if `/etc/larkspur` or the current folder has the config of an intake at one of this machine's addresses. To ask that edge, give its port.

**Test.** `no_edge_answers_by_default_on_a_machine_with_an_intake`.
