# A token that was taken out by hand still works, if another intake's copy added it

**Found by** a probe of [master copies at alternating intakes](master-copy-at-alternating-intakes.md).

**Seen.** A copy with a new token goes to London. The token is taken out again by hand, with some other edit, and that file goes to Chicago. The other edit is made, Chicago reports a difference, and the token works.

**No fix is possible.** In a second history, someone edits Chicago's own file and never sees London's. Both files have the same bytes in both histories, so the intakes act alike. In the first the token must stop, and in the second it must go on.

| Option | Why it lost |
|---|---|
| Revoke it, or stop it until the matter is settled | In the second history a saved change is undone, and the publisher's purges get 401 while its pages go stale |
| Refuse the whole file | The token works all the same, and so do the others that the file takes out. That was the earlier bug |
| Go by the files' times | The second history has the same order |

**Changed.** The report said only that the file lacks edits of a publisher. It now names the tokens that still work, and the command that revokes them. That is no fix.

**Tests.** `a_token_that_a_file_lacks_is_named_if_it_may_have_been_taken_out` shows that the bytes are the same. `an_edit_by_hand_does_not_take_out_a_token_that_another_intakes_copy_added` was expected to fail.

**Since then.** That expected failure went with the design that it tested: see [the publishers file](../publishers-file.md).
