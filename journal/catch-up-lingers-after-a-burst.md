# Catch-up can linger on a confirmed edge

**Open. Found** by a model tester of splits, in two of six runs on a busy machine.

**How it shows.** Two cities 90 ms away catch up through 20 Mbit/s, at up to 40,000 purges a second and 10% loss. They stayed in catch-up for 19 s and over 25 s
after they were confirmed. Meanwhile 9% and 13% of purges missed 150 ms. Before [the push gave way](catch-up-shared-its-link-with-copies.md) it lingered for 9 s in
one run of two, so that change may have made it worse.

**Likely cause, by reading.** `Effort::FillsLink` ends only with catch-up, which needs a moment with no gap. That effort sends one copy of each frame and pulls
slowly, which keeps gaps open. Leaving it once the backlog is short and the lease valid has not been tried.

**Test.** None yet.
