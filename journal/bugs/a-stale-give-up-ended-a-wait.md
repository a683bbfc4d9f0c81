# A stale give-up ended the wait for a server that had returned

**Seen.** By reading the code, and then in a scripted network. A cut-off server was given up, returned while one intake was away, and was cut off again. A change of origin was then done while it had an origin lease.

**Cause.** The absent intake still had the give-up, and passed it on with no date.

**Fix.** Such word names the last ask that it covers. See [retiring-servers](../retiring-servers.md#a-give-up-gave-a-false-done).

**Tests.** `an_intake_that_missed_a_servers_return_does_not_retire_it_again`, and `lab/model/tests/retirements.rs`.
