# No purge reached a fragment whose page's host was rewritten

**Found by** a model tester of Varnish and nginx.

**How it showed.** After a purge of its tag, or of everything, readers got the old fragment.

**Cause.** A fragment from an internal host takes its page's host, and took it only as it was sent.

**Fix.** It takes the forwarded host, the one sent and the one rewritten. The gate reads a list of up to three, for every cache.

**Cost.** A few more keys for such a fragment.

**Test.** `test_a_fragment_answers_to_the_publisher_of_its_pages_rewritten_host` in `tests/caches/test_varnish.py`.
