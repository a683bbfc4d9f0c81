# A give-up of unlisted servers took listed ones too

A model tester of operators' tools got an old page after `done` in two ways, each from a server that `status --servers` listed.

| The server | Cause | Fix |
|---|---|---|
| An nginx that was cut off with a `serve_stale_s` which the intakes had lost | Agents hold up no version, since they have origins of their own. The table had no grace to wait for | An agent holds up the first version after a loss until it is heard to have it |
| An edge that was cut off before an intake was added, with the word given there | Each intake went by its own list, and the new one lacked the edge | Halfway through its 10 s, a give-up gathers the silent servers of every intake that is up, and has each take the sum |

Mending only the new intake's list would not have done. An intake that was cut off while a server started lacks it too.

**Cost.** After a loss, a dead agent that is listed holds receipts until it is given up by name. A give-up of unlisted servers needs a direct path from its intake to each other that is up.

**Tests.** `a_listed_agent_is_waited_for_after_a_loss_and_for_no_later_change` and `a_server_that_only_other_intakes_list_is_not_given_up_as_unlisted`.
