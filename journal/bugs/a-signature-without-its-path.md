# A signed admin request could be sent to another path

**Found** by a model tester of limits. A relay changed `/history` to `/publishers/read`, and got the table with its token hashes.

**Cause.** The signature covered only the challenge and the body.

**Fix.** It covers the path too. Every signed path takes only `POST`.

**Cost.** Commands and intakes must both be of this release or later.

**Test.** `a_signature_is_good_for_one_path_and_body_once_and_at_one_node` in `crates/service/src/admin/signature.rs`.
