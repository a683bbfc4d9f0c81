# An intake trusted an old register, and distrusted a good one

**Found** by a model tester, in [the register of servers](counts-stood-in-for-servers.md). An intake that had been cut off while an edge joined said `done`
while that edge served a former origin's page. One that restarted on a detour finished no receipt of a publisher that had ever changed its origin.

**Cause.** The register was trusted once a majority had answered the process: for good, however old the answers, and never before.

**Fix.** It is trusted for a change of origin once a majority has answered a question that was put after the intake had that change. The last such change is stored with the register.

**Cost.** A change of origin is done up to about a second later.

**On a detour.** The question takes no detour, so an intake with no direct link to a majority held a publisher's receipts if the origin had changed meanwhile, or ever and its disk was empty.
Since [no edge goes back to a former origin](an-edge-that-starts-in-a-split-is-not-waited-for.md), one intake's verdict holds for all. So each tells the others its own twice a second, in a new kind of message that takes detours.
An intake believes it only for changes that its own register does not count for. Release 0.3.0 ignores that kind, as any that it does not know.
If no intake at all has a direct link to a majority, those receipts still wait.

**Test.** Those in `census/routes.rs`, and `an_intake_on_a_detour_finishes_receipts_after_a_change_of_origin` on real processes.
