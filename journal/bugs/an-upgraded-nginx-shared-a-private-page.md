# An upgraded nginx still shared a private page

**Found by** a model tester of shields.

**Seen.** 0.5.1 had stored a page with `CDN-Cache-Control: max-age=86400; private`. After the upgrade, another reader got it as a hit.

**Cause.** The [earlier fix](an-upgrade-kept-misread-copies.md) read a copy again only if its stamp lacked one bit, which 0.5.1 set too. Traffic Server never read a copy again.

**Fix.** Stamps have [the number of their rules](../reading-rules.md), and both caches judge through `Visit::judge_stored`.

**Tests.** Those of `Nginx` and `TrafficServer` in `tests/caches/test_upgrade.py`.
