# An intake that left took its spool with it

**Found by** a model tester of the peak load.

**Seen.** After a burst at 10% loss, one intake was removed by the manual, and then another lost its disk. 10 to 18 of 11,250 acknowledged requests had no record, and 3,174 with two removed.

**Cause.** A leaver handed over its rows, but not the records that it held as a witness. Those were the only second copies of whatever the source's keeper had yet to fetch.

**Fix.** A leaver stops witnessing, adopts its whole spool and then hands over. It waits up to 5 s to learn whether the purges of its last records were saved, and warns if it cannot.
The twin is a witness that is removed while dead. After any change of the roster, an intake's status now also waits until its own rows have a copy. Before, only the other intakes' did.

**Cost.** A removal copies up to 256 MiB more, and those records then have four copies.

**Tests.** `an_intake_that_leaves_hands_over_the_records_that_it_holds_as_a_witness`, and the end of `a_long_refill_goes_on_to_what_came_meanwhile_…`.
