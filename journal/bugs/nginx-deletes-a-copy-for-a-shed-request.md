# One shed request deleted an unconfirmed nginx's copy

**Found by** a model tester of clients.

**Seen.** While its agent was paused, nginx revalidated a fresh copy and got one 429. Once confirmed again, it no longer had the copy.

**Cause.** Any status below 500 was taken for the page's new state, and the refused copy deleted so that readers would not queue behind it.

**Fix.** 408 and 429 leave it in place, as 5xx does. It costs nothing. `Cache-Status` also said `stored` of that 429, and of any reply with no lifetime, and no longer does.

**Test.** `test_a_request_that_the_origin_sheds_leaves_a_doubted_copy_in_place`.
