# An era and the packet key waited for each other

**Found by** a model tester of eras. An edge had once been revoked. Two intakes of three restarted, with edges that had no data folder or had missed the revocation.
After 65 s there were still no purges, and readers got 503. It came with [the wait for half of the fleet](a-copied-disk-undid-a-revocation.md).

**Cause.** A bare majority recovers only when it hears the edges, which takes the packet key. An intake gave that out only with a table in force, which takes recovery.

**Fix.** A starting intake reads the revoked edges from the table on its disk. If the key that it remembers follows from exactly that list, it gives the key to every edge that is not listed.
So an old disk gives out an old key, and no edge gets a key that was made after its revocation.

Counting an ask for the key as a city's voice was rejected. It shows no version and no roster, so the edges that hold a later key would have let a snapshot undo that very revocation.

**Second fix.** If both intakes had also lost `intake-memory.json`, or had died just before they noted a new key there, they started with an earlier key, and heard no edge that had the later one.
An intake now starts with the key of the table on its disk, if that table is newer than the one which its remembered key followed from.

**Cost.** An intake decodes its table once more at its start, and answers no ask for the key until then. That was not timed.

**Tests.** `a_starting_bare_majority_gives_the_packet_key_to_a_forgetful_edge_and_not_to_a_revoked_one`, and `a_bare_majority_whose_memory_of_the_packet_key_is_lost_or_old_takes_it_from_the_table`.
