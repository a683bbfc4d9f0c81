# nginx uncovered old variants after a bypass or a miss

**Found by** a model tester of stock configs.

**Seen.** A page dropped its `Vary` and later had it again, each time through `proxy_cache_bypass` or after its file was deleted. Readers who had had version 2 got version 1.

**Cause.** Variants were dropped only when the old main copy had been judged. A third way past that is a variant's reader whose reply has another `Vary`, which nginx stores under the main key.

**Fix.** Before a reply with a `Vary` is stored as the main copy unjudged, the module reads the old file's `Vary`. Unless that is the same, the variants from before the fetch go.

Doing so at every miss would put a purge in the gate for each compressed page. So it is skipped if there is no old file, nginx remembers no earlier request for the key, and the index is uncrowded and lacks the variants' key.

**Cost.** One `open` for each such miss. With a crowded index, also one purge in the gate. A page whose main copy is deleted loses its variants.

**Left.** The skip is wrong if the agent lost the request to index a variant, and nginx has also forgotten the main copy.

**Tests.** `tests/caches/test_nginx_variants.py`.
