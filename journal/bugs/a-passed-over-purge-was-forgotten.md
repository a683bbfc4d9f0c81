# A passed-over hard purge was forgotten in a restart

**Found by** a model tester of the core.

**Seen.** A bare majority swept over a hard purge. Its only holder returned and was restarted 1.5 s later. The origin's `ETag` had not changed, so the old page stayed for good.

**Cause.** The list of frames under a sweep was in memory, and was made only when the sweep arrived.

**Fix.** The list is in the marks, and is synced one commit before the sweep itself, since a torn commit may keep any of its records. It is cleared only when a majority has saved the purges again, and the log keeps the frames until then.

Two twins went with it. Purges that were sealed again but never saved were not sent a third time. A start also skipped the frames under a sweep, and with them any request for a second purge. The log now tells a start in which chunks it has frames.

**Cost.** One more record in the log. A holder that restarts midway sends all of them again.

**What is left.** A holder that stays away for longer than the logs reach never sees the sweep.

**Tests.** `a_passed_over_purge_is_sent_again_whenever_its_holder_restarts`, and the rules `OrphansListedFirst` and `ListedUntilSaved` in the model.

**Later.** Sweeps now drop bodies, so nothing is sent again, and the list and its tests are gone: [hard-purges-stay-hard](../hard-purges-stay-hard.md).
