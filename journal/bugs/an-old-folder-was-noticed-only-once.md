# An old folder was noticed only the first time

**Found by** a model tester of the core.

**Seen.** London's folder was put back from a backup, and the intakes rightly waited. It was put back again, they went on, and a revoked token got 200.

**Cause.** An intake whose disk proves nothing erased its record of votes. The verdict then lived only in the folder, which the second copy replaced. A start on an empty folder did the same.

**Fix.** The record stays, marked as incomplete, until the intake votes again. It also tells which version the table once had, so a loss is reported even after `intakes give-up`. A record of a later network now shows a folder to be old, too.

**Cost.** None.

**Tests.** `an_old_folder_is_noticed_after_a_start_on_itself_or_on_an_empty_one`, and `RecordIsKept` in the model of disks.
