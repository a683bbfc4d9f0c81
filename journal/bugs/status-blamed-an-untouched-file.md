# `status` blamed an untouched file, and called a barred server confirmed

**Found by** a model tester who followed the manual.

**Seen.** In the one-machine trial, `status` said `NOT RELOADED` of a publishers file that only commands had written. For
about 2 s after a receipt counted a server as barred, `status` counted it as confirmed.

**Cause.** The trial's intakes share the file. A command tells only one of them that it will write a copy of the table
there. If the table moved on before the others looked, they took the copy for an outdated edit. And the status believed a
silent server's last word for 10 s, which is longer than any lease.

**Fix.** An unedited copy asks for no change if it is newer than the last file, and no older than the table was when that
file was last seen. An old backup is still refused. A server counts as confirmed only while it is heard, and as barred
after the wait that receipts use.

**Tests.** `a_file_that_a_command_wrote_through_another_intake_is_not_taken_for_an_outdated_edit` and
`the_status_counts_no_server_as_confirmed_that_a_receipt_counts_as_barred`.
