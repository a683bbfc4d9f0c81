# Varnish went from a silent shield to a backend that had fallen sick

**Found by** a model tester of the clients' fixes. No release had it.

**How it showed.** A fallback director's first backend died while fetches waited for a frozen shield. Ten of ten readers got 503, although the spare was up.

**Cause.** The fetch went on to the backend that was picked before the shield was asked, whatever its health.

**Fix.** It goes there only if that is still healthy. Otherwise the director picks again.

**Cost.** None.

**Test.** `test_a_backend_that_falls_sick_while_the_shield_is_silent_is_passed_over` in `tests/caches/test_directors_varnish.py`.
