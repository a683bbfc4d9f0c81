# A restore forgot stopped tokens

**Found by** a model tester of fixes.

**How it showed.** After a restore, `token revoke` did not find a token whose publisher's line was out. The token worked again when the line returned.

**Cause.** The file named a removed publisher without its stopped tokens.

**Fix.** The `removed_publisher` line carries `stopped_tokens`, in the order that shows their families.

**Cost.** Release 0.5.0 cannot read such a line, and its own backups still lack the tokens.

**Test.** `a_stopped_token_can_be_revoked_after_a_restore`.
