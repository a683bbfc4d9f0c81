# `check` passed a config that could not start

**Found by** a model tester of the operator's tools.

**How it showed.** With a missing `origin_ca`, `check` said `ok` and the edge then exited.

**Cause.** `check` loaded only the listener's certificate.

**Fix.** Each role's section loads all the files that it names.

**Test.** `check_refuses_a_missing_file_of_authorities` in `crates/larkspur/tests/operate/configs.rs`.
