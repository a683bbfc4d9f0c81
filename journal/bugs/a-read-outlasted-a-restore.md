# A read that outlasted a restore left an old page as a hit

**Found** by a model tester of the core, on real processes.

**How it showed.** A fetch was in flight while an edge joined a restored network, in which its host had another origin or publisher. The edge then served the former origin's page as a hit, or a copy that no purge could reach.

**Cause.** Emptying the cache ended the fetch, but its reader began another, by the table that it had come under. Within one network that copy lands under a former generation, where nobody looks. A restored table counts generations afresh, so the key was the current one.

**Fix.** A copy's key also counts how often the table has gone back in this process. The count travels with the table, so no request sees one without the other.
Varnish and nginx choose their own origins, and look their host up for each fetch.

**Cost.** 8 bytes in each copy's key.

**Test.** `a_read_that_outlasts_a_restore_leaves_no_copy_that_the_new_owner_cannot_purge`, in `crates/proxy/tests`.
