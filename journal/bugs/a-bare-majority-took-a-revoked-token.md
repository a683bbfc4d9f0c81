# A bare majority with a booted snapshot took a revoked token

**Found by** a model tester of the manual's assumptions.

**Seen.** A token was revoked while Tokyo was down. After a power cut Chicago booted a snapshot, and London stayed off. Within 7 s the token worked, while the status said that a change might be missing.

**Cause.** Unverified intakes refused changes, but their answers counted towards the lease for tokens.

**Fix.** That lease takes a majority of verified intakes. Servers' leases still rest on any majority, so hits come back as before.

| Option | Verdict |
|---|---|
| Take tokens once half of the servers have shown no later table | A revocation is in force once the servers that lack it are barred. So the same servers can be the witnesses, and the token works. |
| Stop servers' leases too | Origins would take every read, and no token would be the safer. |
| **Refuse tokens until the rest return or are given up** | Chosen. Tokyo and Chicago see the same whether Chicago lost power or booted a snapshot, so no rule takes tokens in the first case alone. |

**Cost.** If a majority needs an intake that has rebooted, and another is missing, every purge gets 503 until that one returns or `larkspur intakes give-up` is run. Purges used to resume within 7 s.
Among three intakes that takes one dead and one rebooted. After a power cut to all it takes one that stays off. The table cannot be listed or pulled meanwhile either.
The publishers' port fails `/readyz` and `larkspur status` exits 1. The admin port's `/readyz` passes, since the intake does its part for the servers.

**Tests.** `a_copied_disk_undoes_no_change_since_tokens_and_the_table_wait_for_the_missing_intake`, `a_snapshot_that_is_booted_undoes_no_revocation`, and `OnlyVerifiedConfirm` in the model of disks.
Two simulated runs and `any-majority-serves` demanded acknowledgements from such a majority. They now demand refusals.
