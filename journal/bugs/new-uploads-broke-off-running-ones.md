# New uploads broke off running ones

**Found by** a model tester of the edge's fixes. No release had it.

**How it showed.** Of 300 steady uploads from 300 addresses, 248 succeeded, and many others were cut part way.

**Cause.** [The bound on slow uploads](unfinished-uploads-lock-out-misses.md) evicted the heaviest client even when all were equal.

**Fix.** Beyond a third of the room, only a connection with many waits gives way, or an address that holds over twice as much as the newcomer's. Otherwise a heavy address has its new upload turned away. Ordinary readers are bounded by their publisher's share, and together by three quarters of the room.

**Cost.** A crowd of addresses can fill one publisher's share, as in 0.5.0. One address, such as a load balancer's, still has only a third.

**Test.** `among_equals_the_newcomer_gives_way_and_a_heavy_address_gives_way_to_a_light_one` in `crates/service/src/http/stalls.rs`.
