# Three near spellings of mended requests still got 200 and missed

**Found** by a model tester of clients. The pattern `/blog/?.*` purged only `/blog/` and its queries. A `BAN` of every tag with
`X-Host: ^shop\.example` emptied the token's own site, and not the shop. `PURGE /service/OLD-ID/purge/TAG` purged a page of that name.

**Cause.** `?.*` was always taken for a query. A host pattern was read in two places, and the one that tags pass ignored what it could
not read. An API's path was recognised only with the publisher's own ID.

**Fix.** After a slash, a group or a dot, `?.*` is also read as the pattern that it is. Host patterns are read once, before anything
else. The path is recognised with any ID.

**Cost.** `/blog/?.*` as a pattern gets 400, as do tags beside a host pattern such as `.*\.example`.

**Test.** `any_other_pattern_or_header_is_refused`, `a_request_for_another_publishers_site_purges_nothing` and
`an_apis_path_is_a_page_only_on_a_site` in `crates/intake/tests/daemon/varnish.rs`. The generator in `meaning/pattern.rs` has the new endings.
