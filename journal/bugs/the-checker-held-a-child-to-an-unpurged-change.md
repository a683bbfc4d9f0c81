# The checker held a child to a change that no purge had named

**Found** by repeating blackouts with shields, once in about 70. A child applied a late purge and got version 14 from the origin.
A recovering intake had refused the purge of that change, and no edge had it. A second late purge then removed the copy, and the
shield gave version 13, which it had fetched after both purges. The checker called that going back.

**Cause.** It took the version of any read that says `purged` for the one that the purge had announced. With one tier that holds
anyway, since every refill is from the origin.

**Fix.** At a child it takes the version of the earliest purge that can have removed the copy. For a page that is purged once, as
most are, nothing changes. Making a child refuse any body older than its own was the other option. A shield's age is good only to
a fifth, so it would have refused the very copy that it holds.

A model tester who had not written it agreed that the old check was wrong, and made the new one stricter: a purge does not count if the copy
was a hit after its receipt, its bound, or a read that only it explains.

**Cost.** A copy that was fetched within half a second of one purge lets that purge excuse the next. In three records that lowered the version
due after 6,004 of 35,974 such reads at children, nearly all of hot pages. It might miss [the restarted child](a-restarted-child-went-back.md),
which has its own test.

**Test.** `test_a_child_may_lose_only_a_change_that_no_purge_has_told_it_of` in `tests/promises/test_check.py`.
