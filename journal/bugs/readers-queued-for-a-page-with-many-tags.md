# Varnish served a page with many tags to one reader at a time

**Found by** a model tester of Varnish and nginx.

**How it showed.** Of 60 readers, the last waited 18 s.

**Cause.** A stamp that did not fit was replaced by one with no date. The object stayed cacheable, so readers waited for it, and none could have it.

**Fix.** It becomes hit-for-miss.

**Cost.** Each reader of such a page still costs an origin request.

**Test.** `test_readers_of_a_page_with_too_many_tags_do_not_queue` in `tests/caches/test_varnish.py`.
