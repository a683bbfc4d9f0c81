# Lost changes raised no alarm once the restored table had passed the edges' version

**Found by** the model that wrote the checks of restores, as a limit.

**Seen.** Three changes were lost in a restore, and four others were made before any edge was reached. The edges took the new table, and nothing said `CHANGES LOST`.

**Cause.** An edge showed only a number, and the proof of it did not say whose table it was of. The restored table had had that number too, so the edge fell silent, and the intakes would have found nothing wrong.

**Fix.** The proof begins with the network's line, and covers it. An edge with a version of another line tells the intakes until its own table shows a skip past that version, and they make one unless their table shows it.
A field in the message was dropped, since a stolen edge could then raise the alarm in a network that was never restored.

**Cost.** The proof has 104 bits in place of 128. A network whose line is zero, as one from 0.3.0, keeps the old proof. A skip is forgotten at the table's next snapshot, so an edge that returns after that raises the alarm once more.

**Tests.** `lost_changes_are_reported_once_however_far_the_restored_table_has_come` and `a_voucher_cannot_be_passed_off_as_another_lines`.
