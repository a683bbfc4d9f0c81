# An nginx child stored half a page as whole

**Found by** a model tester of the built-in edge and shields.

**Seen.** The origin broke off a chunked reply. A child with the manual's lines gave the half with no error, and then as a hit.

**Cause.** nginx asks in HTTP/1.0 by default. The shield then ends a body by closing, and closes just so when its own fetch fails. The lab's config said 1.1, and so hid it.

**Fix.** The module asks a shield in HTTP/1.1 whatever the config says. And a shield gives no label to a reply that is neither chunked nor of a stated length. I first had the child refuse those, which left other kinds of child exposed. That rule also took a WebSocket's 101 for such a body, until a model tester of the fix found it.

That exposed a twin. An nginx shield compresses for HTTP/1.1, by default with no `Vary`, so its child gave gzip to readers who had not asked for it. A shield now compresses nothing for a child.

**Cost.** Pages cross from an nginx shield as the origin sent them, and a shield with `chunked_transfer_encoding off` is of no use for pages of unstated length.

**Test.** `Bodies` in `tests/caches/test_nginx_child.py`.
