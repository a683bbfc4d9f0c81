# A page that an observing Varnish passed escaped its tag's purge

**Found by** a model tester of the pilot.

**Seen.** The Varnish behind observed, passed a request, and removed `Surrogate-Key` in `vcl_deliver`. The enforcing cache in front stored the reply with no tags, and served it after `done`.

**Cause.** The module noted tag headers only as it removed them, so an observed pass got no `Larkspur-Tags`.

**Fix.** Varnish and nginx note them in every mode. Only their removal depends on it.

**Cost.** None.

**Test.** `test_an_enforcing_cache_keeps_no_page_that_an_observing_one_has_passed_without_its_tags`.
