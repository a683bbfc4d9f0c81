# A dropped host empties the cache of the wildcard's owner

**Open.** Found by a model tester who checked records of reads and purges, in 3 of 3 runs.

**Steps.**

1. Start three intakes and one server of each kind. Give `shop` the host `*.shop.test`, and `blog` the hosts `blog.test` and `blog.shop.test`.
2. Have the origin send `max-age=600` and a fixed `ETag`. Read a page on each of `store0.shop.test` to `store19.shop.test` until all are hits.
3. As the operator, send `PATCH /v1/publishers/blog` with `{"hosts":["blog.test"]}`.
4. Read the pages again, and count the origin's requests that lack `If-None-Match`.

The built-in edge, Varnish, nginx and Traffic Server each fetch all 20 whole, though nobody purged them. The manual does not warn of it.

**Control.** If the host that is given up is `blog.other.test`, none of the 80 is fetched (three runs).

**Likely cause.** `Publishers::note_if_unlisted` in `crates/publishers/src/table.rs` deliberately renews the whole wildcard's generation, so that old copies of the returned name stay gone. A generation for that name alone might do, since `unlisted` has its version.

**Why it is left.** No fix was built. By the code, a server of 0.5.0 goes by the wildcard's generation in a snapshot, and would serve the returned name's old copies if that stayed.
`known_issue_a_host_that_falls_to_a_wildcard_…` shows the bug, and `a_snapshot_renews_the_wildcard_…` holds what a fix must keep.
