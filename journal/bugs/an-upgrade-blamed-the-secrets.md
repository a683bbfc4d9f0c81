# Amid an upgrade, a command blamed the secrets

**Found** by a model tester. A new command beside an intake of 0.3.0 said that the request was not signed with the intake's secrets,
which were right.

**Cause.** A signature now covers the path, and an intake cannot tell another way of signing from a wrong key.

**Fix.** After such a refusal the command reads the intake's release, and names both if they differ. An intake's own refusal names its
release, for older commands.

**Cost.** None. The two releases still do not work together.

**Test.** `a_refused_signature_is_put_down_to_the_release_if_that_differs` in `crates/client/src/publishers.rs`.
