# The approval of a first file ended the wait for lost leases

**Found by** a model tester of the fixes to restores.

**How it showed.** New intakes started on a first file, with keys over a day old or in a read-only folder. A server returned some seconds later and showed the lost table. After the approval a purge was `done` at once, while a cut-off server still asked the former origin.

**Cause.** Approving an unedited first file says that the network is new. Only a server that was heard before the founding overruled that.

**Fix.** A table is no longer a first file once a server has shown an earlier one. A first try went by any report of a loss, but the wait for the approval is such a report too.

**Test.** `an_approval_ends_no_wait_for_lost_leases_once_an_edge_has_shown_an_earlier_table`.
