# A retirement that a cut-off intake had missed came undone

**Found by** a model tester of the operator's tools.

**Seen.** An edge died, and the intakes were restarted in turn. The edge was retired while one intake was cut off. Once another intake stopped, a change of origin held receipts, by its own estimate for 74 minutes.

**Cause.** An intake takes another's word of a retirement only if it covers the last ask that it knows of. A lease from a file or a copy has no such date, and a dead edge gives no new one. The review that stands in for dates ran only at a start.

**Fix.** When such a word lacks a date on either side, the intake reviews that lease as it would after a start. It drops it if a majority of others that know every lease lack it. The model of origin leases already allowed that at any time, for a lease on which no open round rests.

Keeping dates in the file and in copies would have changed both formats.

**Cost.** One more copy of the others' leases, within 8 s of the word. Each lease is reviewed once, since a copy can lengthen the wait for any lease by a step. So if two of five intakes missed the retirement, they may keep each other waiting. With three intakes the review needs both others.

**Test.** `it_does_so_though_restarts_have_cost_the_lease_its_date` fails without the fix. `an_undated_word_does_not_retire_…` guards the other side.
