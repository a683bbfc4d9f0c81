# `status` exited 0 when its output was lost

**Found** by a model tester, with `larkspur status --json >/dev/full`.

**Cause.** A failed write gives only a warning, so that a command which changes something finishes. Tables and the history each had
their own code to fail instead, and `status` had none.

**Fix.** Every command whose output is its whole work ends with one shared check, and exits 2. A reader that has left is still no error.

**Cost.** None.

**Test.** `a_command_whose_output_is_closed_or_full_still_says_what_it_did` in `crates/larkspur/tests/operate/tokens.rs`.
