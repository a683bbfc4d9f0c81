# An old edit of a file blocked the servers' copies

**Found by** a model tester of operators' procedures.

**Seen.** Two of three intakes lost their disks, and the third had missed some changes. The first of those was an edit of an intake's own file. After the approval, the later ones were gone for good.

**Cause.** That file was current again in the older table, so the watcher took it at once. Any edit ends the adoption of servers' copies. Commands waited for the servers, but files and `PUT /v1/table` did not.

**Fix.** `TableEditor::commit` tries each change on the table, and makes none that would end adoption before the servers have been asked. A revocation or a first file never does. `PUT /v1/table` then waits, as commands do. The watcher tries again later, since a wait there would hold up revocations.

That alone would not do, for two reasons.

- Only a restore waited for servers to fetch the new table and set their copies aside. Now any reported loss does.
- A server may return after it was asked for. So a file from before the loss or the start waits for the approval, and the status says so.

**Cost.** After `CHANGES LOST`, the first edit or approval can wait 3 s.

**What is left.** The wait is the one that commands have: 3 s for servers to be heard. On a badly overloaded machine, a forced push still overtook a running edge's copy in 1 run of 20. A first test asserted that it never would, and was replaced.

**Test.** `an_old_edit_of_an_intakes_file_does_not_keep_a_late_edge_from_giving_changes_back` and `a_file_that_is_pushed_right_after_a_restore_waits_until_servers_have_been_asked`.
