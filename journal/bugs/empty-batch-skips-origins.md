# An empty batch did not wait for changes of origin

**Found by** a model tester of the clients.

**Seen.** A change of origin got 504 for a cut-off edge. A batch with no operations, which is to wait for all that is saved, got 200 at once.

**Cause.** The wait was worked out from the request's operations, and there were none.

**Fix.** An empty batch waits for every former origin, former grace and revoked edge, by [the same rule](repeated-removal-is-in-force-too-early.md) as other requests.

**Test.** `a_request_waits_for_the_changes_of_origin_that_it_names_however_often_it_is_sent`.
