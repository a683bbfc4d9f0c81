# A repeated removal was called in force while an edge asked the former origin

**Found by** a model tester of the clients.

**Seen.** A host fell to another publisher's wildcard while an edge was cut off. The `DELETE` got 504, and its repeat got 200 at once.

**Cause.** The host's heir was looked up in the table from just before the try, which on a repeat no longer had the host.

**Fix.** What a request waits for is read from the present table alone, in `former_terms.rs`. The table already records who gave up each host, and in which version.
The wait for revoked edges had the same flaw in a repeated push. It now counts from when the intake first saw the present list.

**Cost.** While some change of origin is open, a request that names hosts takes a pass over the former hosts.

**Tests.** `a_request_waits_for_the_changes_of_origin_that_it_names_however_often_it_is_sent` and `whoever_gave_up_a_host_waits_for_the_wildcard_that_got_it`.
