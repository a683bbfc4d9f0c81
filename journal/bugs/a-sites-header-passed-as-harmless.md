# A site's own header passed as harmless

**Found** by a model tester of clients. `PURGE /` with `X-Content-Id: 17` got 200 and purged only the home page. A `BAN` with
`X-Ot-Organization: 7` emptied the host.

**Cause.** Any name passed if its first word was in a list, which had words such as `content` and `client`. An `X-` was
ignored too, so `X-Date` passed for `Date`.

**Fix.** Harmless names are listed whole. The families that remain each belong to one product, such as `x-b3-`.
`X-Original-Url` and its kin pass only if they repeat the request's target. `Clear-Cache: false` no longer purges everything.

**Cost.** A gateway's header that the list lacks gets 400, with its name. The list was not tried against real gateways.

**Test.** `a_sites_own_header_is_refused_however_much_it_looks_like_a_harmless_one` in `crates/intake/tests/daemon/varnish.rs`.
