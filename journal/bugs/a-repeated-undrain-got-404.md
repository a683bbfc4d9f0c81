# A repeated undrain got 404

**Found by** a model tester that checked a record of requests.

**How it showed.** A stopped server's drain was ended with an `Idempotency-Key`. The same request then got 404, which says that nothing has changed.

**Cause.** The name was looked up before the key, and the first try had removed its last trace.

**Fix.** A drain's or undrain's number comes from the request as it was sent. An unknown name is refused only if the latest table has no record of that number. That covers cities too.

**Cost.** With a key, the 404 waits for one confirmation.

**Test.** `an_undrain_can_be_repeated_though_its_server_or_city_is_no_longer_known`.
