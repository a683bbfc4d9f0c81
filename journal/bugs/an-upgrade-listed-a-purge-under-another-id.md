# After an upgrade, the history listed a purge under another ID

**Found by** a model tester, once, in an upgrade from 0.5.1 under load. Its record of that run is lost, so this is a way that it can happen, and not a trace of that run.

**Cause.** The history stores a purge's place, and makes the ID's text anew for each listing. From 0.6.0 the ID's MAC covers the publisher's tenure, which is not zero once a publisher ID has been reused.
Release 0.5.1 wrote the tenure into the record, but left it out of the ID. So all that such a publisher had purged before the upgrade was listed under IDs with other last digits, in the feed too.

**Fix.** The record says whether its ID covers the tenure: the number then has a plus sign, which every release parses. A new label would have ended the labels that 0.5.1 reads.

**Other ways, which are no faults.** A request that a stopping intake refuses or drops may take effect, and is listed. If the publisher sends it again, it is listed twice, and the first has an ID that no reply gave.
Release 0.5.1 can also lose the record of an acknowledged purge in a crash, and the listing then says that it is incomplete.

**Ruled out by reading.** A request keeps the place that it first gets. Branches from 0.5.1 keep their short names in IDs. Repeats have no record of their own.

**Test.** `a_purge_that_an_earlier_release_took_under_a_reused_publisher_id_is_listed_under_its_own_id`.
