# One of two caches on an agent froze unseen

**Found by** the model that fixed the lone frozen cache, by reading.

**Seen.** `/readyz` stayed 200 while one cache's readers hung.

**Cause.** All caches wrote one heartbeat.

**Fix.** Each process also beats for its own listening sockets. One that still listens, with no beat for 3 s, gives `cache_down`. The common beat stays, for caches in another network namespace.

**Cost.** 256 spare bytes of the gate's header, so the layout stays. It needs the new module.

**Test.** `test_a_cache_that_freezes_beside_another_makes_the_server_unready`.
