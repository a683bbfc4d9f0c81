# Under serve-stale, a DNS timeout crashed nginx's worker or made it spin

**Found by** a model tester of the fix for names that do not resolve. No release had it.

**Seen.** After a silent name server and one read of a copy that could stand in, the worker died or answered nobody.

**Cause.** The module overwrote the lookup's state. `ngx_resolve_name_done` goes by that to take a lookup off the waiting list, so a freed one stayed there. The first test had only a name server that answers.

**Fix.** The real lookup ends in its true state. nginx's handler gets a separate, empty one.

**Cost.** None.

**Test.** `test_it_stands_in_each_time_that_the_name_server_is_silent`.
