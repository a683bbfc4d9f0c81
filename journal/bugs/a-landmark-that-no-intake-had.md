# A restart emptied a cache whose landmark no living intake had

**Found by** a model tester of the core.

**Seen.** A city was cut off under load, and its intake died. After the heal its nginx gave hits again. A clean restart of the agent then emptied the cache.

**Cause.** The cut-off intake had vouched for frames that it never saved on a majority. The server counted them in its landmark, so its next process waited in vain for the network to come that far.

**Fix.** A landmark goes no further than the frame that the last grantor named. The bookmark still has the later frames, so they are not applied twice if their intake returns.

**Cost.** None. No format changes.

**Test.** `so_it_is_if_that_intake_has_vouched_for_them_and_the_server_has_served_since`. It passed without the fix until it let the edge renew its lease after the heal.
