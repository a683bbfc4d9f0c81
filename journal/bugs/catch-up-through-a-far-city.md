# A region that came back through a far city waited on itself

**Found by** a model tester who read the protocol and ran real processes.

**How it showed.** Eight cities were cut off for 8 s, and then reached the intakes only through a ninth. Leases and the push came at once, but catch-up took about a minute, and several edges emptied their caches.

**Cause.** With no log in reach, a reader asked the *nearest* site to relay. That was a neighbour with the same gap, which waited for its neighbours in turn. Leases and intakes' messages
followed the streams' routes, each by code of its own, and catch-up did not.

**Fix.** `Overlay::upstream` is the one way to an intake. An order goes round the readers and logs first, and then round the relays, beginning with the next hop to the nearest intake. Only relays are asked
to fetch for another, and a node that relays waits for no reader.

The test showed a second fault. After a minute's split both sides had forgotten each other, apart from the intakes and former parents, so a way back through any other city was never found.
A site now forgets nobody while it lacks routes to most intakes.

At first a reader that had passed over its way up asked any other site to relay. That still made circles, and the tester's case took 5, 16 and 31 s. It now leaves out the sites that are reading, and five runs took 2.5 to 5.6 s, at a load of over 200 on 32 cores.

**Cost.** None seen.

**Test.** `a_region_that_is_back_only_through_a_far_city_reads_up_the_routes`, in `crates/protocol/tests/scripted`. No script was found that makes the last circle, so a unit test in `catch_up/sources.rs` shows its rule.
