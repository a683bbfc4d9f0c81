# nginx sent a WebSocket's handshake to its shield

**Found by** a model tester of caches.

**Seen.** In 0.5.0 the origin got no `Upgrade`, and answered 426.

**Cause.** The module gave the shield every cacheable `GET`.

**Fix.** Shields have since come to refuse such a request, after which any child asks the origin. nginx now goes straight there.

**Cost.** None.

**Test.** `test_a_request_for_an_upgrade_reaches_the_origin_once_and_as_it_is`.
