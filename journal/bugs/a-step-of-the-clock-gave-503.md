# A step of the wall clock gave readers 503

**Found by** `chaos`, where 1.6% of seeds failed `not-hiding` with reads that got no page. Release 0.4.0 had none.

**Cause.** The guess was [an edge's first second](ready-before-its-origin-lease.md). But in each of the three seeds that I traced, the read came within 150 ms of a forward step of that edge's wall clock.
A step is a sign of a freeze, so the edge gives up its confirmation, and now its origin lease too. With neither, it refused every read until the next confirmation.

| Option | Verdict |
|---|---|
| Keep the origin lease | After a freeze of over an hour, the edge could ask a former origin though `done` had been said |
| Shorten it by the step | The other three signs of a freeze have no size, and a live migration gives one of them |
| **Readers wait up to 2 s for the next confirmation** | Chosen. No rule of safety changes |

**What is left.** An edge that sees such a sign while it is cut off answers 503 until the split ends.

**Tests.** `a_step_of_the_wall_clock_fails_no_read`, whose scenario failed 18 reads of 2,624 before, and `once_it_has_given_up_its_origin_lease_…` for the real edge.
