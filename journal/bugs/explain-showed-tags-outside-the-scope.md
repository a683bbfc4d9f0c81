# `explain` showed tags to a token that may not purge them

**Found** by a model tester of clients. The reply had the page's tags, and their purges.

**Cause.** The servers' views were passed on whole, and their tags passed the scope as keys that cover the page.

**Fix.** The tags are taken out of the views before anything else is made from them, and no tag passes a scope by covering a page.
A verdict that finds no purge says that purges by tag were left out.

**Cost.** None.

**Test.** `a_pages_tags_and_their_purges_are_shown_only_to_a_token_that_may_purge_tags` in `crates/larkspur/tests/publishing/explain.rs`.
