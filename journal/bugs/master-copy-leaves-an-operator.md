# A push left an administrator whose line had been taken out

**Found by** a model tester of the operator's tools.

**Seen.** An administrator's line was deleted from the file that the network began with. `publisher push` exited 0, with or without `--force`, and the token went on working.

**Cause.** Only a pulled file spoke for operators. That was meant to keep a generator from locking them out.

**Fix.** A file speaks for operators if a command wrote it or it lists any. So this one is refused with a warning, and `--force` revokes the token.
A file with neither a `revision` nor an operator still leaves them alone, and the manual now says so.

**Test.** `a_file_that_was_never_pulled_is_not_taken_with_a_missing_operator_left_in_place`.
