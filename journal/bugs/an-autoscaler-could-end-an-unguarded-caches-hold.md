# An autoscaler could end an unguarded cache's hold

**Found by** a model reader of the code. A model tester had seen such a cache start again and serve an old page after `done`.

**Seen.** `node retire` took a server whose cache skipped the gate like any other, from an autoscaler's token too. Receipts then said `done`.

**Cause.** A retired server's start is safe because its gate serves nothing until it has caught up. An unguarded cache does not ask the gate, and only the manual said so.

**Fix.** The intake refuses a server that holds receipts, or whose last word was `unguarded`, with 409 `needs_force` and the names. Only an administrator can force it. The check is the last step of the 10 s wait, in which the other intakes repeat their holds.

**Cost.** A dead unguarded server holds receipts until an administrator acts, even in an autoscaled fleet. An intake of 0.6.0 still retires it unasked. A retired server that was only cut off can still serve old pages, since it looks like one that is off.

**Test.** `a_server_whose_cache_was_unguarded_is_retired_only_by_force`. The scripted test of such a hold checks that the intake reports it.
