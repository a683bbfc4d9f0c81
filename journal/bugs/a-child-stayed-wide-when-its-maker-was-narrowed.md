# A token's children stayed wide when an operator narrowed it

**Found by** a model tester of access.

**Seen.** An operator limited a token to `/blog` in the file, and gave it an expiry. A token that had been made from it still purged the whole site, and outlived it.

**Cause.** A token was compared with its maker only as it was made.

**Fix.** `Publisher::limited` holds a token to the limits of all that it was made from, wherever it is shown or listed.

To refuse such a file would have left the tables that already have such tokens, and would have held up a revocation in the same file.

**Test.** `a_tokens_descendants_are_held_to_the_limits_that_a_file_gives_it_later`.
