# A revoked edge asked a former origin

**Found** by a model tester of the core. An edge got new keys while it was cut off, and its old name was revoked. Or it was revoked while it ran. A change of origin was then `done` while it served the former origin's page.

**Cause.** A revocation ends the wait for a name. But an edge believed that it was waited for from its first confirmation on, whatever became of its keys.

**Fix.** An edge [withdraws its record](an-edge-that-starts-in-a-split-is-not-waited-for.md) when its keys change or it is told that it is revoked. It then asks no origin without a lease, until it has been confirmed under its new name.

**Cost.** Such an edge answers 503, where it passed every read to the origin. One that is revoked while cut off cannot know, just as one that an operator forgets.

**Tests.** `but_not_if_it_gets_them_in_the_split` and `an_edge_that_knows_it_is_revoked_asks_no_origin_until_it_has_new_keys`, in `reroutes.rs`.
