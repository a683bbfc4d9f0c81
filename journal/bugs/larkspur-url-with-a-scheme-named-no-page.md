# `larkspur_url` with a scheme named no page

**Found by** a model tester of guards against bad input.

nginx took `larkspur_url https://news.example$uri;`, and a purge of that URL left the old page.

**Cause.** The value was split at its first slash, so its host was `https:`.

**Fix.** A scheme, or a leading `//`, is skipped. It costs nothing.

**Test.** `test_the_operators_url_may_have_a_scheme`.
