# A restore waits for an operator's word

**Problem.** A backup lacks the revocations that came after it. In 0.4.0 every edge kept the hashes of revoked tokens in a file, every intake asked every edge for them, and a restored intake refused tokens for 2 to 5 s meanwhile.
That took three fixes, and a known issue remained: with no such edge in reach in those seconds, the token worked, and nothing said so. It was also a seventh way in which state was replicated.

| Option | Why not |
|---|---|
| Wait longer for edges | No wait is long enough, and a restore with no edge left would never come up |
| A restore drops every token | Safe, but then 12,000 publishers cannot purge until each has been given a new one |
| Take no backup until an operator pushes it | An intake with no file starts an empty table meanwhile, and edges then answer 421 for every site |
| Every first file needs an approval | It is the only rule that also covers a file that was never pulled. But every first start, script and trial would stop at it |
| Take the backup, serve its sites, and take no purge until `larkspur publisher approve` | Chosen |

**The rule.** The table records that it was founded on a file pulled from another table, or that the intakes have reported lost changes. Until an approval, which is a change like any other, every intake answers purges with 503, is not ready, and raises an alert.
Commands work meanwhile, so the operator repeats the revocations first. The flag is in the table, so it outlasts restarts and needs no timer. Only the operator knows which tokens were revoked, and nothing is guessed from edges.

An approval is a command of its own. `pull` and `push` used to clear a loss, but a job that pushes each hour would then have given the word.

An edge of the lost network can show its later version at any time, even months on, and a stolen one can do so at will. After an approved restore that is reported but stops no purge, since the operator has already given those changes up.

**Whose loss it is.** At first the table could not tell that report from a later loss of its own, and neither stopped purges. So one approval disarmed the hold for good. A model tester got a revoked token to work under `CHANGES LOST`,
even in a network that had never been restored, since a loss of the first edit passes for a restore. The intake that proposes the skip does know, from the line in the edge's voucher. It only had to say so.

| Option | Why not |
|---|---|
| Every report stops purges | Any old edge, or a stolen one, could then stop a healthy network's purges |
| Only a skip that follows a leap stops them | Folders that are put back from copies lose changes with no leap |
| A mark in the entry | It changes the stored format, and what the intakes sign |
| A skip for another line lands on a multiple of 1,000, and no other skip does | Chosen. Leaps are told from skips in the same way, and every release's tables read as before |

Such a skip may pass over a version of the table's own that an edge shows only later. That is the same case as a leap that hides a loss, and the same rule reports it.
A network with no line, as 0.3.0 founded them, takes every loss for its own, which is the safe side. The model of networks does not tell the two skips apart; a scripted test tries both orders.

**What it costs.** A restore takes one more command, and no purge is taken until somebody runs it. That is the brief's order of priorities: an intake may refuse.

**What went.** `salvage.rs`, `quarantine.rs`, the edges' file of revoked tokens, the question for it, and revoked hashes in the edges' part of the table.

**What remains.** Intakes that have all lost their disks, and are given a file that no command ever wrote from a table, have the same inputs as a new network. Unless an edge shows an earlier table, its tokens work at once.
[Marks and the keys' age](bugs/a-first-file-passed-for-a-new-network.md) have since narrowed that. It became an assumption, with the test `with_no_edge_such_a_file_passes_for_a_new_networks_and_its_own_revocations_hold`. The guide's last step, the approval, still marks that network as restored, so searches of the history own up to the gap.

## A host's former owners

`history --url` must know who once had a host. It used to look through what the last 4,096 changes had replaced, which no backup held.
The table now has one record for each host that was ever given up, and the file has a line for it. The same record tells whether a host that is listed again has had another origin.
It costs the name, the IDs and 15 bytes, for good, within the table's limit.

## A node that has missed a revoked edge

Such a node accepts the old packet key until an intake answers it. [The options](bugs/late-node-keeps-a-revoked-key.md) were weighed again. To hear nobody until an intake has answered would cost every edge that starts in a split its cache,
and would not help one that runs on while it is cut off. No system can make a node act on a revocation that it has not been told of. The node has no lease meanwhile, so it serves nothing unchecked. That is now an assumption too.
