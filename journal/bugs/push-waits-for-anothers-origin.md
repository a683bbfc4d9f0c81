# A push waited for another publisher's change of origin

**Found by** a model tester of the operator's tools.

**Seen.** While one change of origin waited for a dead edge, a push that only revoked another publisher's token exited 1.

**Cause.** A push waited for the last change of origin of any publisher.

**Fix.** It waits for the publishers whose terms have changed since the version that it made, which a repeat finds by its key.
A push that changes nothing still waits for everything. Running the command again draws a new key, and must not call an open change of origin done.

**Test.** `a_request_waits_for_the_changes_of_origin_that_it_names_however_often_it_is_sent`.
