# A server that left a fork left its former self behind

**Found by** a model tester of the operator's tools, who put back every intake's folder while servers were cut off.

**How it showed.** Servers that found the fork during a long catch-up aborted on an assertion. And a later change of origin waited 75 minutes for a built-in edge that was serving.

**Cause.** Such a server goes on as a new incarnation, and only the protocol knew that.

- Its chunk worker went on with the old view, and its notes were taken for the new streams.
- Nobody said goodbye for the old incarnation's origin lease. The host never learned the new one, so no later process could say goodbye for that either.

**Fix.** The worker's views and notes name the incarnation, and it starts over when that changes. The edge says goodbye for the old one, and its host adds the new one to the lineage. An edge that is stopping stays unconfirmed and does not begin again.

**Cost.** Chunks that were under way are fetched again.

**Tests.** `a_server_that_leaves_a_fork_holds_up_no_change_of_origin_even_after_a_crash`, and `a_server_that_finds_a_fork_while_it_catches_up_takes_no_chunk_that_was_meant_for_its_former_self`.
