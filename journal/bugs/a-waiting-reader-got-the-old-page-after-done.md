# A reader who waited for trailers got the old page after `done`

**Found by** a model tester of shields.

**Seen.** A page was purged while its chunked body arrived. The purge was `done`, and then two readers who had not had a byte got the old page.

**Cause.** The gate was asked before the wait for the trailers. Reading showed two twins: a reply that was fetched beside the arriving body was never offered to the gate, and
every reply waited for the disk's journal after it had been chosen.

**Fix.** The gate is asked after a reader's last wait. The wait for the journal now comes first, and a reply from the store that has had to wait for it is chosen again.

**Cost.** Readers whom a purge overtakes fetch again.

**Tests.** `a_purge_during_the_wait_for_trailers_has_the_readers_fetch_again` and `a_reader_who_fetches_for_itself_asks_again_if_a_purge_overtakes_that`. The journal's twin has none.
