# A restore waited only for the origins and graces that its backup named

**Found by** a model that fixed an earlier bug of restores.

**Seen.** An origin changed after the backup, an edge was cut off, and the intakes were restored. A receipt said `done` while that edge could ask the lost origin. Turning a lost `serve_stale_s` off was likewise in force at once.

**Cause.** Only the publishers that the backup listed were held. No backup shows what came after it.

**Fix.** A restored network calls no purge done, and no setting of an origin or grace in force, until it knows every origin lease. That takes 80 minutes, or `node give-up --unlisted`. Each listed server then counts as a holder.

**Cost.** Every publisher's `done` waits after a restore, until an operator acts. So it does after an approval that nothing asked for, which declares a restore. The status and the command's reply say so.

**Turned down.** Ending the wait once every server in the backup has returned. A server that joined after the backup and is cut off looks like no server at all, and keys are enrolled with no record.

**Tests.** `a_restore_waits_for_an_origin_that_came_and_went_…`, which was an expected failure, and `a_word_on_unlisted_servers_…`. The model breaks without `RestoreHoldsEveryone` or `ListedBecomeHolders`.
