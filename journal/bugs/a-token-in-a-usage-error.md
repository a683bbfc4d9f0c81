# An error in the arguments quoted a whole token

**Found** by a model tester, with `larkspur token revoke TOKEN TOKEN`.

**Cause.** The parser of arguments printed its own errors, so they missed the step that cuts secrets short.

**Fix.** They are printed as every other error is. `--help` no longer shows the value of `LARKSPUR_INTAKES`, whose URLs can hold a token.

**Cost.** Those errors have no colour.

**Test.** `a_token_in_the_wrong_field_is_not_quoted` in `crates/larkspur/tests/operate/tokens.rs`.
