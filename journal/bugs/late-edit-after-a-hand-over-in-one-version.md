# A late edit for a former customer reached the next one with its ID

**Found by** a model tester of the publishers file.

**Seen.** A master copy removed a publisher and gave its ID to another. An older copy then brought a token for the former one to another intake, and that token purged the new one's site.

**Cause.** The guard against late edits asks the history whether the ID was added since the file was made. A removal and an addition that arrive in one file, or in one `publisher push`, were recorded as a plain edit.

**Fix.** The history records such a version as a removal and an addition, as two changes would leave it. That holds even if the two publishers' records are the same. The format is unchanged.
Comparing the file's `reused_at_ms` with the table's was dropped on paper: the table dates a reuse anew, and generated files have no such line.

**Cost.** The history keeps the former publisher's whole record. An edit of the new publisher is refused too, if it reaches an intake that cannot tell that the file was made after the hand-over.

**Test.** `nor_does_it_if_the_id_changed_hands_within_one_version`, in `crates/publishers/tests/table/tenures.rs`.
