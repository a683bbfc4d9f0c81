# A stale fallback used up a restart that the VCL counted

**Found by** a model tester of caches.

A VCL looked up the reader's role, and restarted for the page if `req.restarts` was 0. Under serve-stale the reader got the role's reply in place of the page.

**Cause.** The module's own restart raised `req.restarts`.

**Fix.** [The same restart](a-stale-fallback-stored-a-members-page-for-guests.md) now puts the count back before any subroutine below the include runs.

**Cost.** None.

**Tests.** `tests/caches/test_varnish_reruns.py`, whose edits show the count in `vcl_hash`, `vcl_hit`, `vcl_pass` and `vcl_deliver`.
