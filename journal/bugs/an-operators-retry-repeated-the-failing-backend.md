# A retry by VCL repeated the backend that the shield had just asked

**Found by** a model tester of the clients' fixes.

**How it showed.** One of a round robin's two backends answered 500, and the VCL retried once. With a shield, 6 of 12 readers got the 500. Without one, none did.

**Cause.** The picked backend was forgotten only after a reply from the origin itself, and not after one through the shield.

**Fix.** The pick lasts for the first try, whoever answers that.

**Cost.** None.

**Test.** `test_a_retry_by_vcl_asks_the_director_again_after_a_reply_through_the_shield` in `tests/caches/test_directors_varnish.py`.
