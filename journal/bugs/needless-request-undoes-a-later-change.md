# A repeated request that had changed nothing undid a later change

**Found by** a model tester of the clients.

**Seen.** A portal sent a publisher as it already was, with an `Idempotency-Key`. An administrator then took an address out of `purge_from`. The portal's retry put it back.

**Cause.** A needless request made no version, so nothing remembered its number. `/v1/intakes/CITY` ignored the key altogether.

**Fix.** A request with a key makes a version even if that holds only its number. Such a version outdates no pulled file, and has no audit entry.
Revocations are for good, so a needless one still makes no version. That also keeps a publisher from pushing others' keys out of the table.
A request for an intake saves its number too, and a repeat is refused unless the last note on that city asks for the same.
A needless push needs no record, since its revision or `force` no longer matches after a later change.

**Cost.** Commands always send a key, so one that changes nothing now takes a round of Paxos, and is refused while the table is frozen.
An intake of 0.5.0 applies such a version, but takes it to outdate pulled files.

**Tests.** `a_request_that_changed_nothing_undoes_no_later_change_when_it_is_repeated`, `a_repeated_request_brings_back_no_intake_that_has_been_removed_since`
and `a_needless_request_that_may_be_repeated_is_carried_for_its_number`.
