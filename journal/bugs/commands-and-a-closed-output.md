# Commands aborted when their output was closed

**Found** by a model tester of limits. With a pipe that had no reader, `status`, `check` and `token add` died of SIGABRT, the last
after adding a token that nobody saw.

**Cause.** `println!` panics on a failed write, and a release build aborts.

**Fix.** The command line has printing macros of its own under the standard names, so no later use can bring it back. A command
finishes, and exits as it would have. `token add` exits 2 and names the token to revoke.

**Cost.** None.

**Test.** `a_command_whose_output_is_closed_or_full_still_says_what_it_did` in `crates/larkspur/tests/operate/tokens.rs`.
