# A cut-off observer was said to revalidate every read

**Found by** a model tester in the role of an adopter. Another found the same on the live page.

**Seen.** `larkspur status`, two alerts and the live page said that the server asked the origin for every read, or that nothing stale was served. Every read got the purged page. `LarkspurCityBarred` paged someone, and the page's line about observing lost the server.

**Cause.** Only receipts knew that silence does not bar an observer.

**Fix.** The status goes by the same last word as receipts. An observer keeps that symptom while silent or missing, and is never `barred`. On the page, every statement about a server with no lease passes through one function that asks the mode. The alerts point to the status, and no longer say what readers get.

**Cost.** A cut-off city of observers raises only `LarkspurEdgeUnconfirmed`, even if they enforce some hosts.

**Tests.** `the_status_calls_no_silent_observer_barred`, and `test_observers` in `tests/status-page`, which compares the page with real reads.
