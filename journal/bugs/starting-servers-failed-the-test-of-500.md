# Servers that were starting failed the test of 500

**Found by** `tests/status-page/test_autoscaling.py`, which had `LarkspurCityBarred` pending in two of three runs on a busy machine.

**Seen.** Each intake's `/status` was sampled every 0.3 s in three runs. As nearly every round of joins began, the intakes showed 2 of 7 or 3 of 8 servers of a city as barred, for about a second.
Prometheus looks once a second, and missed that in two shortened runs. With a look every 100 ms, one of two failed.

**Cause.** A round starts five servers at once in two cities of five. A server is listed from its first ask, and counts as barred until it says that it has a lease. That is true, since it gives no hit yet.
It is no false page either: the alert needs a whole minute over a quarter. The test forbade what its own autoscaler caused.

A second cause failed one of those runs, at `the load goes on`. That needs 100 hits in 90 s. Readers chose among 400 copies, each purged about once a second, so hits fell with the square of the readers' pace.
A run that passed had 28 in 20 s. That the failed one lacked hits, and not receipts, is inferred from this.

**Fix.** The autoscaler has a limit on its surge, as real ones do. It starts a server only if those that await their first lease stay within a quarter of the city, and kills none before the intakes have heard of its lease.
Readers ask for each page twice. No assertion has changed.

**Cost.** The five workers waited for 67 s in all, in a run of 286 s at a load average of 180 to 430.

Three full runs and a shortened one passed. With a look every 100 ms, one of two shortened runs still had the alert pending, for one look.
Three servers that stay were unconfirmed in that run, so the likeliest cause is the first below.

**What still fails it.** Both are real losses of leases, which the test should report.

- [The revocation that follows step 2 of the keys](late-traders-miss-the-packet-key.md), on a starved machine.
- Six such clusters and a build on about three cores' worth of time stalled the intakes for 5 to 9 s. Whole cities lost their leases, and one `node join` found no majority.

**Test.** That one.
