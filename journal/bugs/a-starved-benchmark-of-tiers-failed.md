# A starved benchmark of tiers failed

**Found by** `test_tiers.Outages`, in one of two full runs, at a load of about 400 on 32 cores.

**Seen.** `no-over-purge` failed for 2 of 4,803 reads. A shield revalidated two copies that it had fetched under 2 s after a split's scheduled end. In the same run, 3,102 of 3,246 purges outside splits were late or refused.

**Cause.** This is inferred. A server revalidates what it fetched before it heard of a late purge. The check expects it to hear promptly after the heal, and the starved processes were slower.

**Fix.** That suite now runs after the caches' other suites, and not beside them. The test and its checker are unchanged, so other load could still starve it.
