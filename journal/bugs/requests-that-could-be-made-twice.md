# Three ways to have a request made twice

**A stalled proposer.** A model reviewer read that an intake could stall while another made its request and 65,536 more. It would then miss the request in the table, and propose it again.
It now answers `in_doubt` once the table has forgotten any request since that one came. `a_table_says_when_it_may_have_forgotten_a_request` tests that rule. The stall itself was never reproduced.

**A replay.** A model reviewer noted that nothing but TLS keeps an onlooker from sending an operator's request again, and nothing required TLS.
An intake now refuses an operator's token that comes in plain HTTP from another machine. A private network, or a balancer that ends TLS, needs `plain_operators = true`.
At first that held for every config, and a tester's network without TLS could then make no change. So an intake with no `tls` refuses only under `plain_operators = false`, which `init` now writes and an upgrade should add.
The test is `an_operators_token_needs_tls_from_another_machine_unless_the_config_allows_it`.

**A restore. This is open, and no fix was tried.** A model tester of records repeated a `PATCH` after a restore, and undid a later change that the backup had. A backup lacks the keys of requests.
`a_backup_lacks_the_keys_of_requests` (a former expected failure) shows that.

**Since then.** What that expected failure showed has been mended, and the test is `a_backup_has_the_keys_of_requests`.
