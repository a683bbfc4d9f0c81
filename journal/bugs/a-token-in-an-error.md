# An error quoted a token in the log and the unsigned status

**Found** by a model tester of limits. `"tokens": "lk_..."`, with no brackets, was refused with the parser's message, which quotes
the value.

**Cause.** Only the fields that are meant for secrets had messages that hide them.

**Fix.** Any run of 64 hexadecimal digits is cut to six on the way out: in the log, in `reload_errors` and on a command's standard
error.

**Cost.** None.

**Test.** `a_token_in_the_wrong_field_is_not_quoted` in `crates/larkspur/tests/operate/tokens.rs`.
