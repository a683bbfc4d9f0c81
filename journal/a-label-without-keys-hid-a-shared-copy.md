# A label without keys hid that the reply was shared

**Found by** a model tester of the fixes to shields.

**Seen.** An nginx shield with `proxy_cache_valid` and `ssi on` stored an account page that had no caching headers. Its children would never share such a page, yet Bob got Alice's.

**Cause.** Only a label with keys said whether the reply had been fetched for this request. One without them meant both "not shared" and "shared, but its keys are not known", and children took it for the first.

**Fix.** A label for an assembled reply says so too, in the word that it had left zero. nginx calls a reply its own only if no copy led to it.

**Cost.** Where the child would not store such a page and the shield has, each read goes on to the origin, and gets what the origin sends: a template, if only the shield assembles. Release 0.3.0 reads the label as before.

**Test.** `test_a_child_shares_nothing_that_only_its_shield_would_store`, with the shield that assembles.
