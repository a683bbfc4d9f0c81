# A name that did not resolve blocked an era

**Found by** a model tester, by reading. A scripted test then showed it.

**Seen.** Two of three intakes restarted, and one could not look up the other's name. They never founded an era.

**Cause.** The peer then spoke from another address than the configured one, which put its home in doubt.

**Fix.** An intake takes the address that its log has for that city.

**Test.** `a_name_that_does_not_resolve_at_a_restart_blocks_no_era`.
