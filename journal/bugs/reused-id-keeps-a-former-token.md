# A former customer's token purged the site of the next one with its ID

**Found by** a model tester of the new design of the publishers file.

**Seen.** An ID was removed and added again in the master copy. A token that the former customer had got at another intake worked for the new one.

**Cause.** The two commands came to one edit of one publisher, and a merge keeps tokens that were added elsewhere.

**Fix.** The file's `removed_publisher` line shows that the ID changed hands. If the former publisher was also changed elsewhere, the file is refused as a conflict, as a plain removal would be.

**Cost.** Such a file needs `publisher push --force`, which revokes those tokens.

**Test.** `a_new_publisher_inherits_no_token_that_the_former_one_got_elsewhere`.
