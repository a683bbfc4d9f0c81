# An upgrade kept copies that the earlier release had misread

**Found** by a model tester of caches, who upgraded an nginx with its disk cache from 0.4.0. A page tagged `x|y` outlived the receipt for a purge of `y`.
A personal page with `Cloudflare-CDN-Cache-Control: no-store` still went to other readers.

**Cause.** A stamp holds what its release read from the reply, and a 304 keeps that. So each mended reading stayed broken on disk.

**Fix.** nginx still has the headers. A copy with an earlier release's stamp is read again at each use, by the very functions that read a new reply. If they find a tag that the stamp lacks,
or would not store it, it is fetched whole. The keys of its URL are worked out anew too. So no list of what changed between releases is needed.

| Option | Why not |
|---|---|
| Tell operators to purge everything | Whoever skips the step gets wrong pages, and the others an empty cache |
| Refuse every earlier stamp | The same empty cache, though most copies read alike |
| Check each with the origin | A 304 often has no tags |

A hit on such a copy reads its headers once more, until a new body replaces it. That cost was not measured. Varnish keeps no copy over the restart that a new module needs.

**Tests.** `tests/caches/test_nginx_upgrade.py`.
