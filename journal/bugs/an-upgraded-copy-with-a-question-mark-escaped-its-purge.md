# An earlier release's copy of a file with `?` in its name escaped its purge

**Found by** a model tester of upgrades.

**Seen.** `/files/what%3Fx=1` was cached under 0.5.1. After the upgrade, a purge of `/files/what?x=1` was `done`, and both nginx and a built-in edge served the old file.

**Cause.** That purge needs a key which only newer copies carry. The edge checked only the URL's own key, and modules skipped the reader's keys if the request's digest was the same.

**Fix.** A copy of [other rules](../reading-rules.md) is checked against all of the reader's keys.

**Tests.** All in `tests/caches/test_upgrade.py`.
