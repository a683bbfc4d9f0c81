# A stale fallback stored a member's page for every guest

**Found by** a model tester of caches.

A VCL hashed a helper header in `vcl_hash`, and removed it there. Under serve-stale, one failed fetch of a member's page made that page the guests' copy.

**Cause.** The module restarts such a request to look the stale copy up. It put back the request as `vcl_hash` had left it, so `vcl_hash` ran on its own output. The restart by which a revalidated copy is passed from `vcl_hit` did the same.

**Fix.** Both restarts go through `modules/varnish/src/restart.rs`. `vcl_hash` gets the request that it got before, and the request fails unless the hash is the same.
Skipping `vcl_hash` was weighed. Varnish finishes the SHA-256 itself afterwards, so no module can set the hash.

**Cost.** Each lookup copies the request's table of headers, about 17 bytes of workspace for each. A `vcl_hash` that goes by something outside the request can give 503 in place of the stale copy.

**Tests.** `tests/caches/test_varnish_reruns.py` tries all 128 sets of seven edits, for both restarts.
