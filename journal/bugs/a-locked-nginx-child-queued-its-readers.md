# With `proxy_cache_lock`, an nginx child's readers took turns for a page that it might not keep

**Found by** a model tester of clients and connectors.

**Seen.** A Varnish shield passed a public page, since its readers had a cookie. At 50 reads a second, the median read at the child took over 4 s.

**Cause.** The child dropped each reply, and remembered nothing. So nginx let one reader through at a time, until the lock's timeout.

**Fix.** Each worker remembers for two minutes that a page's reply might not be kept, and takes no lock for it (`modules/nginx/lock.c`). A reply that may be kept ends that.

**Cost.** 96 KiB in each worker. Readers who come before a worker has seen such a reply still take turns.

**Test.** `test_readers_take_no_turns_for_a_page_until_the_shield_lets_it_be_kept`.
