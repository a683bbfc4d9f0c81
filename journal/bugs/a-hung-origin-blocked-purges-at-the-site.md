# A publisher whose origin hung could not purge at its site

**Found** by a model tester of clients. The built-in edge answered `PURGE` with 503, and asked no intake.

**Cause.** A relayed purge counted as a request to the origin, and the waiting fetches had the publisher's whole share of those.

**Fix.** A publisher's relayed purges have a share of their own.

**Cost.** A publisher can hold as many requests as two could, the relayed ones for 3 s for each intake.

**Test.** `a_publisher_whose_origin_hangs_can_still_purge_at_its_site` in `crates/proxy`.
