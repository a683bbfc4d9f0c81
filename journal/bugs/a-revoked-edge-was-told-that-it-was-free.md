# A revoked edge was told that it was free

**Found by** a model that read the change by which [a starting intake gives out the packet key](an-era-and-the-packet-key-waited-for-each-other.md).

**Cause.** An edge took any intake's word on whether it was revoked. One that had missed the revocation cleared the notice in its status, until the next answer. It got no later key by that.

**Fix.** Only an intake that is in touch with a majority, or a new name, lifts the notice.

**Cost.** None is known.

**Test.** `an_intake_that_has_missed_a_revocation_does_not_tell_the_edge_that_it_is_free`.
