# A restarted child went back to an older page through its shield

**Found** by the outside checker, in a blackout with shields. An edge served version 29 of a page that it had purged. Its agent
was killed, and 0.9 s later it served version 28.

**Cause.** A demand names what the process holds, and a new process holds less than its cache has applied. It resumes from no
further than its peers have shown, a bookmark has no frame above a gap, and a built-in edge starts from a peer's word. A shield
that was behind, but still confirmed, met that demand.

**Fix.** No demand can be met until the process has been confirmed once, when it holds every acknowledged purge. Keeping the last
agent's runs in the demand was the other option. It covers neither a reboot nor the built-in edge.

**Cost.** A child asks the origin itself from its start until it is confirmed, which in an outage is until the end.
If only its shield assembles ESI or SSI, that gave readers raw templates. So it now [has the shield fetch for it alone](a-child-kept-a-raw-template.md).

**Test.** `test_a_child_that_restarts_does_not_go_back_to_a_shield_that_lacks_its_purge` in `tests/caches/test_tiers.py`.
Without the fix it failed in three runs of four, since it races the shields' lease.
