# A few edges let an origin's queue grow again

**Found by** the simulated fleets, on fresh seeds.

**How it showed.** Five edges sent a queueing origin over 1.5 times what it served, or recovered late, in about one seed in eight.

**Cause.** An edge dropped its limit when its rate of replies had halved or doubled for two rounds. Traces showed that its own pause halved the rate, and so did another edge's flood. So one edge let go, and the others followed.

**Fix.** A halved rate ends the limit only if the wait is steady, over 3 s, and under half of the timeout. A doubled one must come with 5 s of quick replies. Without the bound of 3 s, 7 of 128 seeds still failed. With it, none did.

**Cost.** If an origin that has queued then takes over half of the timeout for every page, the limit lasts its full five minutes.

**Test.** `a_few_edges_keep_it_short_and_soon_recover` in `crates/throttle/tests/fleet`. Three of its 16 seeds failed before.
