# A refused purge emptied every cache

A model tester of the core cut an intake off for longer than the retention, and restarted it meanwhile. At the heal every edge emptied its cache.

**Cause.** The intake had a frame that no other had, and let it expire. The others then had to give it up, and so had every edge.

**Fix.** A log does not age while its intake is in no working majority. The disk cap still applies.

**Cost.** Frames stay longer after a split.

**Test.** `a_log_does_not_age_while_its_intake_is_cut_off`.
