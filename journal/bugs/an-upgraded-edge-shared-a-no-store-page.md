# An upgraded edge still shared a `no-store` page

**Found by** model testers of upgrades and of shields.

**Seen.** 0.5.1 had stored a page with `no-store` and an invalid `CDN-Cache-Control`. After the upgrade, other readers got it from the disk as a hit.

**Cause.** A recall checked a copy's keys by today's rules, but took its freshness and variant from the record.

**Fix.** A record ends in [the number of its rules](../reading-rules.md). Under another, `reads_alike` has the stored headers judged again, for their lifetime, readers and `Vary` too.

**Cost.** An earlier release's copy whose lifetime came from a `default_ttl_s` that has since been lowered is fetched again.

**Test.** `test_it_keeps_only_sound_copies_on_its_disk` in `tests/caches/test_upgrade.py`.
