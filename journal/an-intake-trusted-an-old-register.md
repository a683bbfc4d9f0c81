# An intake trusted an old register, and distrusted a good one

**Found** by a model tester, in [the register of servers](counts-stood-in-for-servers.md). An intake that had been cut off while an edge joined said `done`
while that edge served a former origin's page. One that restarted on a detour finished no receipt of a publisher that had ever changed its origin.

**Cause.** The register was trusted once a majority had answered the process: for good, however old the answers, and never before.

**Fix.** It is trusted for a change of origin once a majority has answered a question that was put after the intake had that change. The last such change is stored with the register.

**Cost.** A change of origin is done up to about a second later.

**Open.** The question takes no detour. An intake with no direct link to a majority holds a publisher's receipts if the origin changed meanwhile, or ever and its disk is empty. The others finish them.

**Test.** Those in `census/routes.rs`, with `known_issue_an_intake_on_a_detour_finishes_receipts_after_a_change_of_origin`.
