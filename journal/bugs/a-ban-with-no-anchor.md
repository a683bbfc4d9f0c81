# A `BAN` with no `^` left pages that it matched

**Found** by a model tester of clients. `X-Url: /events/` got 200 and `done`, and `/de/events/` stayed old.

**Cause.** Every pattern was taken to start at the root, but Varnish looks for one anywhere in the path.

**Fix.** A path pattern in a header gets 400 unless each choice begins with `^`, or it covers the whole host. So does a host
pattern that also matches a part of another of the publisher's hosts, and a tag pattern such as `_17(,|$)`.
A request's target cannot begin with `^`, and the plugins that send one mean a folder. It still starts at the root, as the manual now says.

**Cost.** Senders of such patterns must add the anchor. To purge the host instead would have emptied it at each ban.

**Test.** `a_request_that_can_be_read_in_two_ways_purges_both_or_is_refused` in `crates/intake/tests/daemon/varnish.rs`.
The comparison with a real engine in `pattern.rs` had added the missing anchor itself, and for headers no longer does.
