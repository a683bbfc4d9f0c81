# The first publishers file founded a second network, with its revoked tokens

**Found by** a model tester of the manual's assumptions.

**Seen.** A token from the first file was revoked. All intakes later started on empty folders with that file, and the token worked at once.

**Cause.** Only a file that had been pulled showed that it was a backup.

**Fix.** An intake that has worked leaves `publishers.jsonl.used` beside the file, bound to the keys. A founder that finds it [presumes a loss](most-disks-were-bad-and-tokens-worked.md), so one such founder holds the whole network.
So does one that hears a server of an earlier network. Until that was added, new machines beside a running server took the token 13 times before the alarm.
Where the folder cannot be written, as under the packages' unit, any first file with a token is held. The manual's steps put none in it.

| Option | Why not |
|---|---|
| Hold every first file with a token | Every trial and script that fills the file before the first start would stop |
| A date in the file, from `init` | Generated files have none, and the loss may come at once |
| A mark in the file itself | Installing the site folder's copy again undoes it |

**Cost.** One approval for a packaged network whose first file has tokens. Versions after a restore on the same machines begin above 1,000,000,000.

**What remains.** New machines with writable folders, given the first file, and with no server in reach, have exactly the inputs of the first start.
`on_new_machines_with_no_edge_such_a_file_passes_for_a_new_networks_and_its_own_revocations_hold` and `a_file_that_was_never_pulled_is_held_once_an_edge_has_shown_the_loss` bound that.

**Tests.** `the_file_that_intakes_were_installed_with_is_held_when_they_take_it_again`, `one_founder_that_knows_of_an_earlier_network_has_the_first_version_report_a_loss`, and `FirstStartIsMarked` in the model of disks.
