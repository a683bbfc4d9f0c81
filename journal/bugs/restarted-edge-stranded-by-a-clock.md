# Restarted edges never joined a restored network whose clock was behind

**Found by** a model tester of the core. It came with [an earlier fix](what-a-restore-still-got-wrong.md).

**Cause.** A restarted edge refuses networks that are earlier than the one it remembers, but did not show that one. So blank intakes drew an earlier identity.

**Fix.** It answers an intake that has no roster to show with the roster that it remembers, in that network's name.

An edge that is off at such a birth is still stranded, until its memory file is deleted.

**Test.** `a_network_is_born_later_than_its_servers_last_one_though_the_clocks_have_gone_back`.
