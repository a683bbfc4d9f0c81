# What a restore still got wrong

A model tester who tried to break [the network's identity](a-restore-used-positions-again.md) found four faults. The first and the last came with it.

| What happened | Cause | Fix |
|---|---|---|
| Intakes with an `index` that had lost their logs never came up | They spoke in their tables' network, so nobody introduced itself, and the table's roster was not used | They take the table's roster, or any that is shown |
| A restarted agent went back to the network from before the restore | The latest network was kept only in memory | The bookmark and the memory file give it |
| A restore to the first intakes waited for one that had been added and lost | An edge's roster was taken if the edge had a lease, or if its network had no identity | Such an edge only puts the birth off, unless the config lists a removed intake |
| One start with the wrong secrets locked an upgraded intake out of its folder | The folder was marked at the start | It is marked once the intake has recovered |

Taking no roster from any edge was tried first. It stranded intakes whose configs still list one that was removed, which a scripted test showed.

**Cost.** Every node of a network that has an identity writes a memory file. A restore can wait 10 s for the old leases to end.

**Tests.** `intakes_that_have_an_index_and_have_lost_their_logs_find_the_roster`, `a_resumed_server_does_not_go_back_to_an_earlier_network`,
`a_restore_to_the_first_intakes_does_not_wait_for_one_that_only_the_servers_remember` and `a_folder_of_other_secrets_is_refused_unchanged`.
