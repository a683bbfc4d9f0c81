# `done` came early after a restore, and IDs repeated

Model testers of the operator's tools and of the clients found these. Just after a restore a receipt said `done` while a cut-off edge served on its old lease for 4 s more.
The first new purge also got the ID of an old one, and a restored history called it done and showed the old URL.

**Cause.** An intake in epoch 1 took it that no lease could exist. An ID named only a position, and so did the history's marks of what was done.

**Fix.** Every epoch waits out a lease. Only the lab, whose keys are always fresh, may say that there was no earlier network. An ID's check covers the network's identity,
each record in the history names its network, and a mark of `done` counts only for purges that were not recorded well after it.

**Cost.** A new network's receipts and changes to the publishers take until 8.7 s after its start. An ID from before a restore has no receipt.

**Tests.** `a_restored_networks_receipts_wait_out_the_leases_of_the_last`, `a_foreign_or_altered_id_does_not_verify` and `a_former_networks_rows_say_nothing_of_a_new_purge`.
