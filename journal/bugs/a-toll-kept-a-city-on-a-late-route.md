# A toll kept a city on a late route

**Found** by chaos seed 9100081, which missed `fast` before its first fault. With intakes in Sydney, Tokyo and Osaka, Johannesburg took Sydney's stream through Osaka, in 163 ms. The direct path takes 85.

**Cause.** Every city is far from Sydney, so its places were overfull and their tolls high. A site weighs a toll against what a delay costs it, and that weight goes by its *fastest* route. Johannesburg was therefore light, and the first to leave, however late the other route.

**Fix.** If a peer with an ample link offers a route with 10 ms to spare, each microsecond beyond the deadline counts 64 times more. It applies only to a site's first parent.
Raising the weight of a site that is late was not built: it would fall again after the move, and the site would be driven off once more.

**Cost.** Such a parent feeds a child or two more than it has places for.

**Test.** `no_toll_keeps_a_city_on_a_detour_that_breaks_the_promise`. The same scenario missed in one of its four seeds before.
