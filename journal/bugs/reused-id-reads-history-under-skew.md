# With one fast wall clock, a reused ID read the former customer's history

**Found by** a model tester of the core.

**Seen.** An intake whose clock was a minute fast took a purge. At another the publisher was removed, and its ID given to a new one, whose token then listed the URL.

**Cause.** [The first fix](reused-id-reads-former-history.md) compared the time of the reuse, by one intake's clock, with records dated by another's. The opposite skew hid the new owner's first purges.

**Fix.** That time now serves only as a name, the *tenure*. Each is greater than the ID's last, whatever the clocks say. A record carries the tenure under which its request was authenticated, and a token sees none of an earlier one: in searches, by ID, in `explain` and in a receipt's `understood`.
Equality would not do, since a restore from a master copy can bring back a smaller time for the same holder. The tenure is an item of the list of keys, of a kind that earlier releases pass over, so the format is the same.

**Cost.** 15 bytes in each record of a reused ID. A purge that an intake of 0.3.0 takes for a reused ID has no tenure, and only an operator sees it. A former publisher's purge gets 404 by ID, where it got an empty list.

**Third fix.** A model tester of the table gave an ID away twice in a master copy, and sent the first copy only after making the second. The third holder read the second's history.
The table still raised a file's time to that of its arrival, as the first fix had needed, and so the next file's was lower. A file's time now stays as it is.

**Tests.** `each_hand_over_in_a_master_copy_begins_one_later_tenure_however_late_it_comes`, `a_reused_id_sees_the_purges_of_its_own_ownership_whatever_their_dates`, `an_id_that_was_removed_with_no_note_of_it_is_known_as_reused` and `a_new_publisher_with_a_former_ones_id_sees_only_its_own_purges`.
