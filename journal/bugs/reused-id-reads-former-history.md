# A new publisher read the history of a former one with its ID

**Found by** a model tester of the clients.

**Seen.** The new token listed the former customer's URLs.

**Cause.** The history goes by the ID alone.

**Fix.** The table notes each ID that is given up, and the time at which it is used again. A token sees nothing older. The file carries both, so they outlast a restore. A line that is put back with one of its tokens is the same publisher. Refusing the ID for good needed no clock, but would have ended removing and adding to mend a mistake.

**Cost.** A line in the file for each removed publisher. The cut was as exact as the intakes' wall clocks agreed, until [a later fix](reused-id-reads-history-under-skew.md). An ID that an earlier release removed is not known, nor is a line that one edit by hand gives to another customer.

**Test.** `a_new_publisher_with_a_former_ones_id_sees_only_its_own_purges`, and `crates/publishers/tests/table/tenures.rs`.
