# An operator did not find a removed publisher's purge by its ID

**Found by** a model tester of the operator's tools.

**Seen.** `larkspur history --id` said "this publisher has no such purge". With `--publisher` it was listed.

**Cause.** An ID is signed for its publisher, and only the present ones were tried.

**Fix.** Former ones are tried too. If none fits, as for an ID from before a restore or a publisher that 0.3.0 removed, the error says to name the publisher.

**Test.** `an_operator_finds_a_removed_publishers_purge_by_its_id`.
