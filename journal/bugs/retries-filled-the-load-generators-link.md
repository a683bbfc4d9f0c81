# Retries filled the load generator's link

**Found by** the first floods on many machines in which most requests were refused.

**Seen.** Every server missed, also those beside the intake, with a p95 of 180 to 550 ms. Their own waits were as short as at a load that they carry easily.

**Cause.** A refused request goes to each intake in turn, and all attempts left from the machine of the first. That is about 170 MB a second, by estimate, through the tunnel that the first intake's push uses too. The generator also ran out of connections.

**Fix.** The part that runs an intake makes every attempt there. It gets the request's number and seed, and makes the body again. The workload is the same.
A second reader found that such an errand had no time limit, that a lost one was laid on the intake, and that late ones went uncounted. Those are mended.

**Tests.** Those of `lab/harness/src/bench/errands.rs`, and `a_recipe_makes_its_request_again`.
