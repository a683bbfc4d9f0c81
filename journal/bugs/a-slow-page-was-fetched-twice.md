# A slow page was fetched twice through a shield

**Found** by a model tester of caches, with the manual's configs. For a page that took 6 s, the reader waited 11 s and the origin got two requests. nginx also marked the healthy shield as failed.

**Cause.** A child gives a shield 5 s, so that a frozen one costs little. It could not tell that from one which was waiting for the origin.

**Fix.** After half a second of waiting, a shield sends the `H` with which every reply begins. Varnish then goes from `first_byte_timeout` to `between_bytes_timeout` by itself, and the nginx module goes over to `proxy_read_timeout`.

| Option | Why not |
|---|---|
| Give the shield the origin's timeout | A frozen shield holds every miss for a minute |
| An interim reply, such as 102 | Neither cache is written to skip one. Not tried |
| Probe during the wait, as the built-in edge does | A Varnish module cannot end a fetch that is waiting for its headers |

**Cost.** A shield that freezes holds those fetches which it had acknowledged for the longer timeout, as it holds a body in progress.

**Left as it is.** With `proxy_next_upstream http_503` and two servers, a failing origin gets three requests and not two. The child does not know which of its servers the shield asked.
If that try counted, the child might spend its last on the same server, and give a 503 where the other had the page.
That was later built and run: `test_each_server_is_asked_once` passed, but `test_the_second_server_is_always_asked` got the first server's error. It was undone, and the first test is expected to fail.

**Test.** `test_a_page_that_is_slower_than_the_shields_timeout_is_fetched_once`. `compare.py` has no slow pages, since each would take seconds.
