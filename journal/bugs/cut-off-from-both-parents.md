# An edge that could not reach its parents got no others

**Found by** a model tester who cut two paths inside a city.

**How it showed.** The edge stayed confirmed, but its p95 was 290 ms for as long as the cut lasted.

**Cause.** Only the head moves edges, and it heard all three. So the edge lived on the head's digests.

**Fix.** While a member finds all its parents lost, it subscribes to the head too. That needs no new message, and ends when a parent answers.

**Cost.** The head feeds such edges itself. The first 0.9 s of a cut are as slow as before.

**Test.** `a_server_that_reaches_neither_parent_is_fed_by_the_head_until_it_does`, in `crates/protocol/tests/scripted`.
