# One failed fetch failed other accounts, and a broken body destroyed the fallback

**Found** by a model tester of the built-in edge. When one account's request killed the origin's worker, other accounts got 502
untried. When an origin died in the middle of a body, `stale-if-error` had nothing left to serve.

**Cause.** Waiting readers took the leader's failure for their own. A new copy replaced the old when its head came.

**Fix.** If either reader has credentials, those who waited ask once more. The store keeps a displaced copy until the new body is
whole, and puts it back if that breaks off, unless a purge has named the new one.

**Cost.** Such readers can wait for two timeouts. Both copies count against memory while one arrives.

**Test.** In `crates/proxy`: `credentials::a_request_that_breaks_the_origin_for_one_account_fails_no_other` and
`bodies::a_broken_body_leaves_the_copy_before_it_unless_a_purge_has_named_the_new_one`.
