# Bugs

Each entry says who found a bug, how it showed, its cause, its fix and its test. The groups are model-labelled, from the titles.

A bug is fixed, or went with the design that had it, unless this index marks it **open** or **partly open**. An entry's own
text gives the state on its day. [Known issues](../../docs/known-issues.md) lists all that is open, also what has no entry here.

| Component | Entries | Open or partly open |
|---|---|---|
| [Recovery, restores and the roster](#recovery-restores-and-the-roster) | 74 | 6 |
| [The table, tokens and keys](#the-table-tokens-and-keys) | 67 | 4 |
| [Leases, receipts and clocks](#leases-receipts-and-clocks) | 28 | 1 |
| [Origin leases, graces and retirements](#origin-leases-graces-and-retirements) | 61 | 1 |
| [Second purges](#second-purges) | 13 | 0 |
| [The push and catch-up](#the-push-and-catch-up) | 38 | 7 |
| [Reading purge requests](#reading-purge-requests) | 38 | 0 |
| [The intake and shared plumbing](#the-intake-and-shared-plumbing) | 23 | 2 |
| [The history, `explain` and the status](#the-history-explain-and-the-status) | 68 | 2 |
| [The shared gate and its checkpoint](#the-shared-gate-and-its-checkpoint) | 20 | 2 |
| [The watch for unguarded caches](#the-watch-for-unguarded-caches) | 42 | 3 |
| [The built-in edge](#the-built-in-edge) | 73 | 5 |
| [The caches' modules](#the-caches-modules) | 89 | 1 |
| [Shields and stacked caches](#shields-and-stacked-caches) | 89 | 4 |
| [The lab and the tests](#the-lab-and-the-tests) | 27 | 1 |

## Recovery, restores and the roster

- **Open:** [An edge that was off at a restore on clocks that had gone back stays out](edge-stays-out-after-clocks-went-back.md)
- **Partly open:** [A copied disk undid a revocation](a-copied-disk-undid-a-revocation.md)
- **Partly open:** [A new disk discarded all that it had copied](a-new-disk-discarded-what-it-had-copied.md)
- **Partly open:** [A restore loses the changes since its backup](a-restore-loses-later-changes.md)
- **Partly open:** [An early approval lost the changes that servers could have given back](an-early-approval-lost-what-servers-held.md)
- **Partly open:** [Servers with no memory vouched for old disks](servers-with-no-memory-vouched-for-old-disks.md)
- [`CHANGES LOST` was wrong both ways after an era](changes-lost-and-eras.md)
- [`done` came early after a restore, and IDs repeated](done-and-ids-after-a-restore.md)
- [`intakes remove` was refused because of one silent second](a-removal-was-refused-for-one-silent-second.md)
- [A backup passed for the folder if the intake died just after a change](backup-over-an-unmarked-change.md)
- [A bare majority with a booted snapshot took a revoked token](a-bare-majority-took-a-revoked-token.md)
- [A dead intake's last burst emptied every cache](a-dead-intakes-last-burst-emptied-every-cache.md)
- [A deleted file stopped an intake much later](a-deleted-file-stopped-an-intake.md)
- [A disk that was too full to delete from stopped its intake for good](a-full-disk-that-cannot-delete.md)
- [A first file on new machines passed for a new network's](a-first-file-passed-for-a-new-network.md)
- [A foreign folder replaced the table](a-foreign-folder-replaced-the-table.md)
- [A full disk counted as up, and hoarded purges](a-full-disk-counted-as-up.md)
- [A give-up beside an empty disk revived a token](a-give-up-beside-an-empty-disk-revived-a-token.md)
- [A late report led a restore back into the lost network](a-late-report-undid-a-restore.md)
- [A log that was damaged before it had joined a network was refused for good](damaged-blank-log-taken-for-foreign.md)
- [A moved folder was a copy for good](moved-folder-stayed-a-copy.md)
- [A name that did not resolve blocked an era](unresolved-name-blocks-an-era.md)
- [A network of one intake acknowledged on one disk, unasked](one-intake-acknowledges.md)
- [A new disk could not vouch for a quiet stream](a-new-disk-could-not-vouch-for-a-quiet-stream.md)
- [A read that outlasted a restore left an old page as a hit](a-read-outlasted-a-restore.md)
- [A reboot among slow peers had every copy fetched again](a-reboot-among-slow-peers-swept.md)
- [A record of votes that could not be opened was left behind](an-unopened-record-of-votes-was-left.md)
- [A refused purge emptied every cache](a-refused-purge-emptied-every-cache.md)
- [A removed intake made its old purges again](a-removed-intake-made-its-old-purges-again.md)
- [A removed intake takes its successor's place](removed-intake-takes-its-successors-place.md)
- [A removed intake whose disk had failed never exited](removed-intake-with-a-failed-disk.md)
- [A replacement took itself for a removed intake](a-replacement-took-itself-for-removed.md)
- [A restart emptied a cache whose landmark no living intake had](a-landmark-that-no-intake-had.md)
- [A restore forgot every revocation](restore-forgets-revocations.md)
- [A restore used positions again](a-restore-used-positions-again.md)
- [A second start hid a loss, and so did `--trust-disks`](a-second-start-hid-a-loss.md)
- [A server that left a fork left its former self behind](leaving-a-fork-left-its-former-self-behind.md)
- [A server that lost its place emptied its cache](checking-copies-in-place-of-emptying.md)
- [A slow disk passes for a stuck one](a-slow-disk-passed-for-a-stuck-one.md)
- [A split in a burst emptied the caches beside a dead intake](a-split-in-a-burst-emptied-the-caches-beside-a-dead-intake.md)
- [A sweep skipped a fork's hard purge that the logs still held](a-sweep-skipped-a-forks-hard-purge.md)
- [After a removal and the way back, an empty intake never returned](empty-intake-after-the-way-back.md)
- [An added intake refuses a removed one's address](added-intake-refuses-a-removed-ones-address.md)
- [An empty intake never recovered on a detour](empty-intake-on-a-detour.md)
- [An empty intake waited for a log that it could not reach](an-empty-intake-waited-for-a-silent-log.md)
- [An era and the packet key waited for each other](an-era-and-the-packet-key-waited-for-each-other.md)
- [An intake of 0.4.0 denies the IDs of an upgraded one](an-old-intake-denies-new-ids.md)
- [An intake that was resumed from a snapshot of its memory kept its vote](a-resumed-snapshot-kept-its-vote.md)
- [An intake whose disk hung said that it was ready](hung-disk-stays-ready.md)
- [An intake's former data folder passed for a sound disk](a-former-folder-passed-for-a-sound-disk.md)
- [An old folder was noticed only the first time](an-old-folder-was-noticed-only-once.md)
- [An upgrade with an intake down stopped all purges](an-upgrade-with-an-intake-down.md)
- [Eras that came late or never](eras-that-never-came.md)
- [Folders that were all known to be old revived a revoked token](folders-known-to-be-old-revived-a-token.md)
- [Former intakes took their purges with them](former-intakes-took-their-purges-with-them.md)
- [Former voters founded an era](former-voters-founded-an-era.md)
- [Frames above a dead intake's gap came again for ever](frames-above-a-dead-intakes-gap-came-again-for-ever.md)
- [In a network that was once restored, the way back from a mistaken start needed no approval](the-way-back-skipped-its-approval.md)
- [Intakes with slow disks said that they were ready](slow-disks-stay-ready.md)
- [Lost changes raised no alarm once the restored table had passed the edges' version](lost-changes-behind-a-higher-version.md)
- [Lost logs and tables passed for new ones](lost-files-passed-for-new.md)
- [Mixed branches hid a new purge](mixed-branches-hid-a-new-purge.md)
- [No edge joined a restore on new addresses from a backup older than a `node revoke`](moved-restore-with-an-earlier-key.md)
- [One fork in 65,536 gave out the same IDs again](a-fork-gave-out-the-same-ids.md)
- [Restarted edges never joined a restored network whose clock was behind](restarted-edge-stranded-by-a-clock.md)
- [Restores that never came up](restores-that-never-came-up.md)
- [Skips of epochs did not add up](skips-did-not-add-up.md)
- [Snapshots that changed their voters 16 times more displaced the real intakes](snapshots-outran-the-present-intakes.md)
- [Snapshots that gave up the rest outranked the present intakes](snapshots-outranked-the-present-intakes.md)
- [The first publishers file founded a second network, with its revoked tokens](the-first-file-founded-a-second-network.md)
- [The third replaced intake never recovers](third-replaced-intake-never-recovers.md)
- [Two empty disks of three revived a revoked token](most-disks-were-bad-and-tokens-worked.md)
- [Two restores never came up once an intake had been moved](restores-after-a-move.md)
- [What a restore still got wrong](what-a-restore-still-got-wrong.md)

## The table, tokens and keys

- **Open:** [A change can take over a second between far intakes](changes-slow-between-far-intakes.md)
- **Open:** [A dropped host empties the cache of the wildcard's owner](dropped-host-empties-wildcard-owners-cache.md)
- **Open:** [A stolen fingerprint key finds collisions between publishers](a-stolen-fingerprint-key-finds-collisions.md)
- **Partly open:** [A new or returning node took a replaced packet key for 2 s](late-node-keeps-a-revoked-key.md)
- [A backup from before a revocation made the token work again](older-backup-revives-a-token.md)
- [A backup that came after the restore revived a token](late-backup-revived-a-token.md)
- [A batch ignored `If-Match`](batch-ignores-if-match.md)
- [A command overwrote a backup that was newer than the table](a-command-overwrote-a-newer-backup.md)
- [A command took a recovering intake for one that was not running](recovering-intake-taken-for-absent.md)
- [A cut copy of the file kept the whole one out](a-cut-copy-spoilt-the-whole-one.md)
- [A drain is in force before `/readyz` fails](drain-is-in-force-before-readyz-fails.md)
- [A drain took effect after its table did](drain-followed-the-table-late.md)
- [A failed command was made when a hung disk returned](a-failed-command-was-made-later.md)
- [A file that was cut short revoked nothing](broken-file-revoked-nothing.md)
- [A file that was cut short was taken for whole](cut-file-taken-for-whole.md)
- [A forced push left a revoked token working](a-forced-push-left-a-revoked-token-working.md)
- [A former customer's token purged the site of the next one with its ID](reused-id-keeps-a-former-token.md)
- [A host with two final dots took another publisher's site on every agent](a-host-with-two-dots.md)
- [A hung disk kept a node on the old packet key](a-hung-disk-kept-a-node-on-the-old-key.md)
- [A late backup lost stopped tokens](a-late-backup-lost-stopped-tokens.md)
- [A late edit for a former customer reached the next one with its ID](late-edit-after-a-hand-over-in-one-version.md)
- [A line that returned after an upgrade lost a token](a-line-that-returned-after-an-upgrade-lost-a-token.md)
- [A master copy that went to alternating intakes held back its revocations](master-copy-at-alternating-intakes.md)
- [A missed server refuses its file after a rekey](missed-server-refuses-its-file-after-rekey.md)
- [A new publisher got a former one's receipts](a-former-publishers-receipts.md)
- [A publisher could claim `undefined` as a token](publisher-claims-a-guessable-token.md)
- [A publisher with thousands of hosts could not make a token](many-hosts-left-no-room-for-tokens.md)
- [A push after a renaming took a detached token](a-push-after-a-renaming-took-a-detached-token.md)
- [A push left an administrator whose line had been taken out](master-copy-leaves-an-operator.md)
- [A refused file of another network revoked an edge](foreign-file-revoked-an-edge.md)
- [A repeated request that had changed nothing undid a later change](needless-request-undoes-a-later-change.md)
- [A repeated undrain got 404](a-repeated-undrain-got-404.md)
- [A restore forgot stopped tokens](a-restore-forgot-stopped-tokens.md)
- [A revocation cut off edges that reached the intakes only through others](packet-key-on-a-detour.md)
- [A revocation in a backup missed a moved child](a-revocation-in-a-backup-missed-a-moved-child.md)
- [A revocation in a backup missed stopped children](a-revocation-in-a-backup-missed-stopped-children.md)
- [A revocation in a master copy was lost](master-copy-revokes-nothing.md)
- [A revocation took another publisher's token](a-revocation-took-another-publishers-token.md)
- [A revocation took unrelated tokens after an upgrade](a-revocation-took-unrelated-tokens-after-an-upgrade.md)
- [A slow install revived a token](a-slow-install-revived-a-token.md)
- [A start looked up every dropped host, for each change that it replayed](a-start-looked-up-every-dropped-host.md)
- [A stolen edge can purge for a publisher that has a `purge_from`](stolen-edge-purges-for-a-publisher.md)
- [A token outlived its maker's revocation while its publisher's line was out](child-of-a-stopped-token-comes-back.md)
- [A token that was taken out by hand still works, if another intake's copy added it](a-token-taken-out-at-another-intake.md)
- [A token's children stayed wide when an operator narrowed it](a-child-stayed-wide-when-its-maker-was-narrowed.md)
- [A token's expiry went by the command's clock](token-dated-by-the-commands-clock.md)
- [After a backup, a generated file undid commands, or was refused for good](a-generated-file-undid-commands.md)
- [After a new intake key](after-a-new-intake-key.md)
- [Amid an upgrade, a command blamed the secrets](an-upgrade-blamed-the-secrets.md)
- [An edit for a former customer reached the next one with its ID](late-edit-reaches-the-next-customer.md)
- [An edit of the file was made twice, or never](file-edit-made-twice-or-never.md)
- [An edit that had been taken back took effect at the heal](withdrawn-edit-lands-at-the-heal.md)
- [An error in the arguments quoted a whole token](a-token-in-a-usage-error.md)
- [An error quoted a token in the log and the unsigned status](a-token-in-an-error.md)
- [An old edit of a file blocked the servers' copies](an-old-edit-of-a-file-blocked-the-servers-copies.md)
- [An older file was applied, and so was a refused one after a restart](older-or-refused-file-applied.md)
- [An origin that had been undone came back](an-undone-origin-came-back.md)
- [An untouched file was called an older copy after an upgrade](an-untouched-file-was-called-older.md)
- [Beside a stopped intake, the file passed for the table](the-file-passed-for-the-table.md)
- [Changes to a large publisher swelled the table until it could not be copied](history-swells-the-table.md)
- [New keys put a drained server back in service](new-keys-ended-a-drain.md)
- [One intake's wall clock decided a token's life](one-wall-clock-decided-a-tokens-life.md)
- [One line that no node could read back stopped the network for good](unreadable-change-stops-the-network.md)
- [One token for a huge publisher stopped everyone's purges](one-token-stopped-everyones-purges.md)
- [Revoking an edge named İzmir-1 ended backups](revoked-name-breaks-pull.md)
- [Servers that trade late miss the packet key](late-traders-miss-the-packet-key.md)
- [Three ways to have a request made twice](requests-that-could-be-made-twice.md)

## Leases, receipts and clocks

- **Partly open:** [A wrong clock made a hard purge act as a soft one](a-wrong-clock-softened-a-hard-purge.md)
- [A copy from after its purge is checked at the heal, and a child drops it](copies-fetched-in-a-split.md)
- [A frame of unknown age was taken for a new one](unknown-age-taken-for-new.md)
- [A frame that was fetched again was dated anew](a-cleared-frame-was-dated-anew.md)
- [A graceful stop began the wait for old leases again](a-stop-began-the-wait-again.md)
- [A late grant ended a lease](a-late-grant-ended-a-lease.md)
- [A lease of 0.1.0 outlasted `done`](the-first-releases-leases-outlasted-done.md)
- [A machine that woke from a freeze trusted its old lease](frozen-intake-takes-a-revoked-token.md)
- [A new network's first receipts take 10 s](first-receipts-are-slow.md)
- [A passed-over hard purge was forgotten in a restart](a-passed-over-purge-was-forgotten.md)
- [A restarted intake's receipts left out cut-off servers](restarted-intake-omits-silent-servers.md)
- [A rolling restart held every receipt for 9 s](rolling-restart-holds-receipts.md)
- [A server that could only send held every `wait=connected`](deaf-server-held-connected.md)
- [A slow start set the streams' clocks back](a-slow-start-set-the-clocks-back.md)
- [A step of the intakes' wall clocks made a hard purge act as a soft one](a-step-of-wall-clocks-softened-a-hard-purge.md)
- [A stopped grantor set its edges' estimates back](a-stopped-grantor-set-estimates-back.md)
- [A third intake's slow clock dated purges late](a-third-clock-dated-purges-late.md)
- [A woken feeder made dead edges count as `applied`](woken-feeder-revives-dead-edges.md)
- [A woken intake said that dead edges had applied a purge](woken-intake-counts-dead-edges.md)
- [An edge that started in a split emptied its cache at the heal](start-in-a-split-lost-the-cache.md)
- [An intake that missed a server's return to observing counted it as applied](an-observer-counted-as-applied.md)
- [An intake that returned from a split said `done` too soon](a-returning-intake-said-done.md)
- [An unchanged `ETag` defeated a hard purge on a cut-off server](etag-defeats-a-missed-hard-purge.md)
- [Faults that short asks showed](faults-that-short-asks-showed.md)
- [Plain drift made a hard purge act as a soft one](drift-softened-a-hard-purge.md)
- [Receipts lost count of observers](receipts-lost-count-of-observers.md)
- [Restarts began a dead intake's wait again](a-dead-intakes-wait-began-again.md)
- [Two clocks that raced in turn ended a wait early](two-clocks-that-race-in-turn.md)

## Origin leases, graces and retirements

- **Partly open:** [A server of 0.5.0 that was given up can serve stale when it starts](a-given-up-server-of-0.5.0-serves-stale.md)
- [`forget` failed, and took effect](forget-failed-and-took-effect.md)
- [`larkspur forget` came too soon, or too late](forget-came-too-soon-or-too-late.md)
- [`publisher push` and `add` said "in force everywhere" while an edge asked the former origin](push-did-not-wait-for-an-origin.md)
- [A brief process left its predecessor in the register](a-brief-process-left-a-ghost.md)
- [A cache that had stopped kept its origin lease](stopped-cache-kept-its-origin-lease.md)
- [A cache that was given up served a purged page when it started again](given-up-cache-served-stale.md)
- [A city's drain missed the servers that spelled it otherwise](a-citys-drain-missed-another-spelling.md)
- [A cut-off edge served the former origin's page after `done`](cut-off-edge-asks-former-origin.md)
- [A forced push forgot a backup's former origins](forced-push-forgot-former-origins.md)
- [A give-up of unlisted servers took listed ones too](unlisted-give-up-took-listed-servers.md)
- [A goodbye was lost in a short outage](goodbye-lost-in-a-short-outage.md)
- [A late ask undid a goodbye](a-late-ask-undid-a-goodbye.md)
- [A late ask undid a server's goodbye](late-ask-undoes-a-goodbye.md)
- [A late goodbye ended its process's successor](a-late-goodbye-ended-a-successor.md)
- [A late hard purge left a grace](a-late-hard-purge-left-a-grace.md)
- [A late hard purge of a tag left a fetch in flight a grace](a-late-purge-of-a-tag-left-a-grace.md)
- [A moved host was served stale from its former owner](moved-host-is-served-stale.md)
- [A new network in read-only folders held every receipt](new-network-in-read-only-folders-held-receipts.md)
- [A push waited for another publisher's change of origin](push-waits-for-anothers-origin.md)
- [A repeated removal was called in force while an edge asked the former origin](repeated-removal-is-in-force-too-early.md)
- [A restarted edge passed for a newcomer](a-restarted-edge-passed-for-a-newcomer.md)
- [A restore forgot an edge that was cut off](a-restore-forgot-a-cut-off-edge.md)
- [A restore held receipts for a `serve_stale_s` that had long ended, and gave no reason](restore-waited-for-a-long-ended-serve-stale.md)
- [A restore waited only for the origins and graces that its backup named](restore-trusted-its-backup-for-origins.md)
- [A restore with a shorter `origin_lease_s` called a change of origin done too early](restore-shortens-the-origin-lease.md)
- [A retirement that a cut-off intake had missed came undone](a-retirement-that-one-intake-missed-came-undone.md)
- [A returning intake revived a retired server's hold](a-returning-intake-revived-a-retired-servers-hold.md)
- [A revoked edge asked a former origin](a-revoked-edge-asked-a-former-origin.md)
- [A revoked edge was told that it was free](a-revoked-edge-was-told-that-it-was-free.md)
- [A revoked server's cache went on serving stale](revoked-cache-serves-stale.md)
- [A short run of an intake passed for a lost one](a-short-run-passed-for-a-lost-one.md)
- [A slow disk put off the table that a crashed edge needs](a-slow-disk-put-off-the-kept-table.md)
- [A small step of the clock ended a whole origin lease](small-clock-step-ended-the-origin-lease.md)
- [A stale give-up ended the wait for a server that had returned](a-stale-give-up-ended-a-wait.md)
- [A step of the wall clock gave readers 503](a-step-of-the-clock-gave-503.md)
- [A stopped cache holds up receipts of hard purges](stopped-cache-holds-hard-purge-receipts.md)
- [Adding a host waited out serve-stale](adding-a-host-waited-out-serve-stale.md)
- [After an upgrade, a newcomer stands in for an edge that is cut off](a-newcomer-stood-in-after-an-upgrade.md)
- [An address stood in for proof that a process had ended](successor-was-judged-by-its-address.md)
- [An autoscaler could end an unguarded cache's hold](an-autoscaler-could-end-an-unguarded-caches-hold.md)
- [An edge that crashed in a split answered 503](crash-in-a-split-lost-the-origin-lease.md)
- [An edge that started in a split was not waited for](an-edge-that-starts-in-a-split-is-not-waited-for.md)
- [An edge that was given up started again on its old lease](given-up-edge-borrowed-its-lease.md)
- [An edge with no `data` hung a change of origin after a crash](edge-with-no-folder-had-no-lineage.md)
- [An edge's record of its routes trusted its disk and its name](an-edges-record-and-its-disk.md)
- [An empty batch did not wait for changes of origin](empty-batch-skips-origins.md)
- [An empty register made a majority](an-empty-register-made-a-majority.md)
- [An intake never learned of a goodbye that it had missed](intakes-missed-goodbyes.md)
- [An intake trusted an old register, and distrusted a good one](an-intake-trusted-an-old-register.md)
- [An old goodbye ended the wait for a running edge](an-old-goodbye-ended-a-wait.md)
- [Counts stood in for servers, and publishers for hosts](counts-stood-in-for-servers.md)
- [Failed starts made an edge forget its crashed process](failed-starts-pushed-out-a-lease.md)
- [Giving up the unlisted servers ended the wait for a listed one](word-on-unlisted-servers-released-a-listed-one.md)
- [New keys left the former name's origin lease](new-keys-left-an-origin-lease.md)
- [Only a network's first loss held its receipts](second-loss-held-no-receipt.md)
- [Origin leases that had ended came back](ended-leases-came-back.md)
- [Removing an intake that was given up hung changes of origin](removal-after-give-up-lost-the-leases.md)
- [The approval of a first file ended the wait for lost leases](an-approval-ended-the-wait-for-lost-leases.md)
- [The way back from a mistaken start kept changes of origin done](way-back-keeps-origins-done.md)
- [Waiting readers asked a former origin after the change was done](waiting-readers-ask-a-former-origin.md)

## Second purges

- [A damaged request passed for a finished one](a-damaged-request-passed-for-a-finished-one.md)
- [A lower cap on the log lost a second purge](a-lower-cap-lost-a-second-purge.md)
- [A new disk made an old second purge again](a-new-disk-made-an-old-second-purge-again.md)
- [A receipt stayed at `first` though the second purge had come](a-receipt-stayed-at-first.md)
- [A request that an intake had never read passed for a finished one](a-missing-request-passed-for-a-finished-one.md)
- [A restarted intake said `both` within a grace](a-restarted-intake-said-both-within-a-grace.md)
- [A returning intake made old second purges again](a-returning-intake-made-old-second-purges-again.md)
- [A second purge waited for other publishers'](a-second-purge-waited-for-other-publishers.md)
- [A second purge was lost if its frame was damaged in every log](a-request-that-rotted-everywhere-was-lost.md)
- [A sweep stood in for the first purge only](a-sweep-stood-in-for-the-first-purge-only.md)
- [An old receipt went back to `first`](an-old-receipt-went-back-to-first.md)
- [Every restart made a dead intake's second purge again](every-restart-made-a-dead-intakes-second-purge-again.md)
- [Second purges fell ever further behind](second-purges-fell-ever-further-behind.md)

## The push and catch-up

- **Open:** [A burst is slow over thin city links](a-burst-over-thin-city-links.md)
- **Open:** [A city with an intake is slow on two megabits](an-intake-on-two-megabits.md)
- **Open:** [Attempts on the promises of time that were not kept](attempts-on-the-promises-of-time.md)
- **Open:** [Intakes are slow to acknowledge after heavy loss](slow-to-acknowledge-after-heavy-loss.md)
- **Open:** [Sound servers are slow behind starved feeders](starved-feeders-slow-sound-servers.md)
- **Partly open:** [A burst is slower than in 0.5.0](a-burst-is-slower-than-in-0.5.0.md)
- **Partly open:** [A woken server was slow to pull the purges of its first moments](a-woken-server-was-slow-to-pull.md)
- [A burst queued on a thin link at its intake](a-burst-queued-on-a-thin-link-at-its-intake.md)
- [A debt outlasted a mistaken rate](a-debt-outlasted-a-mistaken-rate.md)
- [A former key's signature spoilt a chunk](a-former-keys-signature-spoilt-a-chunk.md)
- [A frame above a dead intake's hole purged again every minute](stray-frame-applied-every-minute.md)
- [A hung spool stalled its neighbours' catch-up](a-hung-spool-stalled-its-neighbours.md)
- [A link that a token bucket shapes can pass for ample](a-shaped-link-passes-for-ample.md)
- [A moved download never ended](a-moved-download-never-ended.md)
- [A region that came back through a far city waited on itself](catch-up-through-a-far-city.md)
- [A stolen server emptied every cache](a-stolen-server-emptied-every-cache.md)
- [A toll kept a city on a late route](a-toll-kept-a-city-on-a-late-route.md)
- [A very long backlog could never be proven](a-long-backlog-was-never-proven.md)
- [An edge that could not reach its parents got no others](cut-off-from-both-parents.md)
- [An edge that restarted without a path to an intake never joined](joining-without-an-intake.md)
- [An intake refuses purges after a heal in a burst](refusals-after-a-heal-in-a-burst.md)
- [Catch-up collapsed behind a deep queue](catch-up-behind-a-deep-queue.md)
- [Catch-up crawled where a link's delay varies](catch-up-when-delay-varies.md)
- [Catch-up lingered on a confirmed edge](catch-up-lingers-after-a-burst.md)
- [Catch-up read one epoch in two round trips](one-epoch-at-a-time.md)
- [Catch-up shared a full link with copies of everything](catch-up-shared-its-link-with-copies.md)
- [Far servers lost their margin](far-servers-lost-their-margin.md)
- [Forged frames outlived their liar](forged-frames-outlived-their-liar.md)
- [Half a second without a path slowed the repair after it](a-pause-of-the-path-slowed-the-repair-after-it.md)
- [Heavy loss changed places in a city](heavy-loss-changed-places-in-a-city.md)
- [Jitter passed for a thin link](jitter-passed-for-a-thin-link.md)
- [Members waited for seeders that never came](members-waited-for-seeders-that-never-came.md)
- [Old peers slowed an upgraded server's catch-up](old-peers-slowed-an-upgraded-servers-catch-up.md)
- [On a link of under a megabit, gossip took room that catch-up needed](gossip-took-the-room-of-catch-up.md)
- [One lie and a slow catch-up passed for a fork](lies-passed-for-a-fork.md)
- [Relays that waited for each other](relays-that-waited-for-each-other.md)
- [Unsigned chunks overflowed the quarantine](unsigned-chunks-overflowed-the-quarantine.md)
- [What the fixes since 0.3.0 cost in speed](what-the-fixes-cost.md)

## Reading purge requests

- [`+` for a space, or a doubled slash, got `done` and missed](a-plus-or-a-doubled-slash-in-a-path-missed.md)
- [`.+` in a URL was read as text](dot-plus-was-read-as-text.md)
- [`/*?lang=de` emptied the host](a-top-level-pattern-with-a-query.md)
- [`BAN` on another publisher's site emptied the token's own](a-ban-on-anothers-site.md)
- [`larkspur purge --file` dropped rows in silence](rows-that-a-list-dropped.md)
- [`larkspur purge --wait` exited 2 for a saved purge](saved-but-exit-2.md)
- [`larkspur purge` could never finish a long list on a slow link or under a low rate](a-long-list-never-got-through.md)
- [`X-TYPO3-Pid` and `X-Cache-Groups` were misread](tag-headers-with-an-x.md)
- [A `BAN` with no `^` left pages that it matched](a-ban-with-no-anchor.md)
- [A `PURGE` with tags ignored its path](a-path-beside-tags-was-ignored.md)
- [A bad line got later lines refused](a-bad-line-got-later-ones-refused.md)
- [A CloudFront item with two paths was `Completed`, and purged neither](two-paths-in-one-item-missed.md)
- [A folder whose name ends in a comma emptied the host](a-comma-emptied-the-host.md)
- [A gateway's headers got purges refused](a-gateways-headers-got-purges-refused.md)
- [A pattern of hosts multiplied a request's text for free](a-host-pattern-multiplied-text.md)
- [A prefix was read apart, and emptied a site](a-prefix-was-read-apart.md)
- [A prefix with another wildcard was still read apart](other-wildcards-were-read-apart.md)
- [A purge of a prefix took a loose pattern of hosts](a-prefix-purge-took-a-loose-host-pattern.md)
- [A sheet of prefixes was purged as single URLs](a-sheet-of-prefixes-purged-urls.md)
- [A sheet's row with its URL in the wrong column was skipped](a-url-in-the-wrong-column.md)
- [A title was read as part of its URL, and a list of tags as a pattern](titles-passed-for-urls.md)
- [A wildcard after `#` or `?` in a name was `Completed`, and missed](a-wildcard-after-a-number-sign-missed.md)
- [A wildcard missed a path that ends in a space, and some replies hid a widening](a-wildcard-lost-a-final-space.md)
- [Cloudflare's API refused a prefix with `%23`](an-escaped-hash-in-a-prefix.md)
- [Four regressions in the reading of purges and the record of refusals](regressions-in-readings-and-refusals.md)
- [Letter case decided Greek, Turkish and German tags](letter-case-decided-some-tags.md)
- [One small `PURGE` took 630 MiB of an intake](a-path-on-many-hosts.md)
- [Path patterns were read as plain text](patterns-read-as-text.md)
- [Purges that were altered on their way missed, or purged everything](purges-that-were-altered-on-their-way.md)
- [Tags sent to a path were refused](tags-sent-to-a-path-were-refused.md)
- [The client's batches never grew again](batches-never-grew-again.md)
- [The command cut a URL at its own host's name](a-url-was-cut-at-its-own-host.md)
- [Three near spellings of mended requests still got 200 and missed](three-near-spellings-that-missed.md)
- [Two joined lines with no scheme, on two hosts, purged neither page](joined-lines-on-two-hosts.md)
- [Two of Fastly's forms got 200 and missed their page](two-more-requests-that-missed.md)
- [Two URLs on one line were purged as one](two-urls-read-as-one.md)
- [Two URLs with a port in one string purged neither](two-urls-with-a-port.md)
- [Untidy lists still lost keys](more-rows-of-lists-were-dropped.md)

## The intake and shared plumbing

- **Partly open:** [A sender who hung up lost its purge](a-sender-who-hung-up-lost-its-purge.md)
- **Partly open:** [On thin links, one large request got others' purges refused](one-request-on-thin-links-got-others-refused.md)
- [`check` passed a config that could not start](check-passed-a-config-that-could-not-start.md)
- [A flood's refusals held up other publishers over HTTP/2](refusals-held-up-other-publishers.md)
- [A large publisher's refused purges delayed other publishers](refused-purges-of-many-hosts-stalled-others.md)
- [A log reader that stopped hung every node](a-log-that-nobody-reads.md)
- [A moment of full disk cost a small file for good](a-moment-of-full-disk-lost-a-small-file.md)
- [A publisher below its share got 429 in a flood](a-light-publisher-refused-in-a-flood.md)
- [A sender with no token slowed everyone's purges](a-sender-with-no-token-had-its-body-inflated.md)
- [A signed admin request could be sent to another path](a-signature-without-its-path.md)
- [A starting node opened its port, closed it and opened it again](a-port-opened-and-closed-at-a-start.md)
- [An intake refused purges long after a fault](refusals-outlasted-their-fault.md)
- [An intake that lagged refused sound requests](a-lagging-intake-refused-sound-requests.md)
- [An intake that nobody heard held requests for over two seconds](an-unheard-intake-held-requests.md)
- [Bursts of long URLs got a light publisher's purges refused](long-urls-got-a-light-publisher-refused.md)
- [Commands aborted when their output was closed](commands-and-a-closed-output.md)
- [Idle connections to an intake kept their largest replies](idle-connections-kept-their-replies.md)
- [Large requests were refused long after a pause](large-requests-were-refused-long-after-a-pause.md)
- [One publisher's connections locked the others out of an intake](busy-connections-locked-others-out.md)
- [One stalled upload held up every other on its HTTP/2 connection](one-upload-held-up-a-connection.md)
- [Refused requests shared an ID across restarts](refused-requests-shared-an-id.md)
- [Requests of 10,000 keys escaped the total limit](full-requests-escaped-the-total.md)
- [Two slow disks of five got a sound intake's purges refused](two-slow-disks-got-a-sound-intakes-purges-refused.md)

## The history, `explain` and the status

- **Partly open:** [A cursor crossed a fork at an intake with a new disk](a-cursor-crossed-a-fork-at-a-new-disk.md)
- **Partly open:** [The feed lost spellings, and widened a list that fitted](the-feed-lost-spellings.md)
- [`explain` counted edges, and did not name them](explain-counted-edges.md)
- [`explain` crashed an intake while another was added](explain-crashed-an-intake.md)
- [`explain` missed copies and edges](explain-missed-copies-and-edges.md)
- [`explain` missed the copies that a shield keeps for its children](explain-missed-childrens-copies.md)
- [`explain` showed tags to a token that may not purge them](explain-showed-tags-outside-the-scope.md)
- [`explain` swapped its two main verdicts](explain-swaps-its-verdicts.md)
- [`explain` took a purge that it had not found for one that had not happened](explain-took-not-found-for-not-purged.md)
- [`larkspur status` exited 0 for a dead intake](status-falls-through-to-an-edge.md)
- [`status` blamed an untouched file, and called a barred server confirmed](status-blamed-an-untouched-file.md)
- [`status` could exit 0 before the others had said what they hold](status-exits-0-after-a-change-of-keepers.md)
- [`status` exited 0 before the history's copy had caught up](status-exited-0-before-the-history-caught-up.md)
- [`status` exited 0 for an empty intake whose link to its keeper was cut](status-exits-0-beside-a-cut-link.md)
- [`status` exited 0 when its output was lost](a-lost-status-exited-0.md)
- [`status` overstated how far back the log and the history reach](status-overstated-the-reach.md)
- [A crash of the intakes lost a new edge's name](a-crash-lost-a-new-edges-name.md)
- [A cut-off observer was said to revalidate every read](cut-off-observer-said-to-revalidate.md)
- [A far intake answered 404 for a purge that others held](history-gives-404-far-away.md)
- [A feed's cursor crossed a fork with no flush](a-cursor-crossed-a-fork.md)
- [A follower took an attempt for a purge](a-follower-took-an-attempt-for-a-purge.md)
- [A full history said that a purge took minutes](history-gives-a-late-done-at.md)
- [A history that was backed up cold looked whole after a restore](a-cold-backup-of-the-history-looked-whole.md)
- [A history that was still being opened passed for an empty one](an-opening-history-passed-for-empty.md)
- [A narrow token read the reason of a wider purge](a-narrow-token-read-a-reason.md)
- [A new intake counted a returning server twice](a-returning-server-was-counted-twice.md)
- [A new publisher read the history of a former one with its ID](reused-id-reads-former-history.md)
- [A pipe lost a follower's lines](a-pipe-lost-a-followers-lines.md)
- [A removed intake waited for one keeper](a-leaver-waited-for-one-keeper.md)
- [A restore stranded the history of an added intake](a-restore-stranded-history.md)
- [A search left out a former owner's purge of everything](history-omitted-a-former-owners-purge.md)
- [A wall clock that was wrong by more than the retention deleted history](history-loses-purge-under-a-wrong-clock.md)
- [After a restore, a list of purges did not say where the history began](a-restored-history-looked-whole.md)
- [After a restore, the history mixed up two networks' purges at one position](history-mixes-two-networks.md)
- [After an upgrade, the history listed a purge under another ID](an-upgrade-listed-a-purge-under-another-id.md)
- [An intake that left took its spool with it](a-leaver-took-its-spool-with-it.md)
- [An intake took an upgraded peer for silent, and skipped a refill of its history](an-upgraded-peer-stayed-silent.md)
- [An intake whose disk hung was shown as up](a-hung-disk-was-shown-as-up.md)
- [An intake's last records are lost with its disk](last-records-are-lost-with-a-disk.md)
- [An operator did not find a removed publisher's purge by its ID](a-removed-publishers-id-was-not-found.md)
- [Commands, receipts and the live page said what was not so](false-reports.md)
- [Cursors did not pass between a new disk and the other intakes](a-new-disk-refused-cursors-for-good.md)
- [Five seconds of full disks deleted a stream's whole history](two-full-disks-deleted-the-history.md)
- [Followers stalled in their turns to read the log](followers-shared-a-turn-that-forgot.md)
- [Intakes forgot silent servers, and then said that all was well](intakes-forgot-silent-servers.md)
- [Messages that misled a stranger](messages-that-misled-a-stranger.md)
- [One flipped bit made the history name another URL](history-lists-a-flipped-bit.md)
- [One nearly full disk hid acknowledged purges, and flushed followers](a-nearly-full-disk-flushed-followers.md)
- [One unreadable spool file silenced a witness](an-unreadable-spool-file-silenced-a-witness.md)
- [One wrong wall clock hid purges from a search](one-wrong-clock-hid-purges-from-a-search.md)
- [Replacing intakes one at a time lost history](history-lost-in-a-rolling-replacement.md)
- [The census counted a server beside its successor](census-counts-a-server-twice.md)
- [The feed skipped the purges of a publisher that was added again](the-feed-skipped-a-former-publishers-purges.md)
- [The history and the audit record did not say what had happened](the-history-left-out-what-had-happened.md)
- [The history lost records to clocks, stops and power cuts](the-history-lost-records-to-clocks-and-stops.md)
- [The history named the wrong city once an index was reused](history-names-the-wrong-city.md)
- [The history said `complete` while it lacked purges](history-says-complete-and-lacks-purges.md)
- [The history said `done` while an edge could ask a former origin](history-says-done-beside-a-former-origin.md)
- [The history said `done` while the receipt was open](history-says-done-while-a-cache-is-unguarded.md)
- [The history was left with one copy](history-left-with-one-copy.md)
- [The history was never copied again once many publishers had lost records](many-gaps-stopped-the-historys-copying.md)
- [The history was not copied round a cut link](the-history-took-no-detour.md)
- [The hold after lost disks spoke of a restore](lost-disks-were-called-a-restore.md)
- [The live page counted a joining intake as a voter](the-page-counted-a-joiner-as-a-voter.md)
- [The live page guessed what readers get](the-page-guessed-what-readers-get.md)
- [The loss of an intake cost the history half of a burst](history-lost-half-of-a-burst.md)
- [The status page drew wrong conclusions from silence](status-page-guesses-at-silence.md)
- [With one fast wall clock, a reused ID read the former customer's history](reused-id-reads-history-under-skew.md)

## The shared gate and its checkpoint

- **Partly open:** [A module of another release served a purged page](a-module-of-another-release-obeyed-the-agent.md)
- **Partly open:** [An observing agent that lost its folder uncovered purged pages](lost-agent-folder-uncovered-purged-pages.md)
- [A cache did not follow its agent to a new tmpfs](a-gate-on-a-new-tmpfs.md)
- [A cache on its agent's former gate served stale after `done`](a-cache-on-a-former-gate-served-stale.md)
- [A cache that could not open its gate said only that it was unconfirmed](a-shut-out-cache-said-only-unconfirmed.md)
- [A cache that left a pilot warm and returned missed the tags that came meanwhile](a-pilot-that-returned-missed-tags.md)
- [A copy from 0.4.0 ignored purges after 64 reboots](an-upgraded-copy-ignored-purges-after-64-reboots.md)
- [A copy outlived a publisher that the cache never heard of](a-publisher-that-came-and-went.md)
- [A deleted gate was not made again](a-deleted-gate.md)
- [A full tmpfs stalled the agent](a-full-tmpfs-stalled-the-agent.md)
- [A listed host was enforced if it came in `X-Forwarded-Host`](listed-host-enforced-behind-a-proxy.md)
- [A lost gate dropped bodies that no purge matched](a-boot-without-a-checkpoint.md)
- [A server that was upgraded before its intakes kept a purged page](a-server-upgraded-before-its-intakes-kept-a-page.md)
- [An agent replaced whatever file `gate` named](the-gate-replaced-any-file.md)
- [An agent reported checkpoints that went to a deleted file](a-deleted-checkpoint.md)
- [An earlier release's copy of a file with `?` in its name escaped its purge](an-upgraded-copy-with-a-question-mark-escaped-its-purge.md)
- [An observer in a container never began to enforce](observer-of-a-deleted-gate-never-enforced.md)
- [An upgraded nginx still shared a private page](an-upgraded-nginx-shared-a-private-page.md)
- [Slips in `observe` ended a pilot](slips-in-observe-ended-a-pilot.md)
- [With two million keys, checkpoints came a minute apart](checkpoints-came-a-minute-apart.md)

## The watch for unguarded caches

- **Open:** [A stolen server holds up receipts](a-stolen-server-holds-up-receipts.md)
- **Partly open:** [One nginx worker vouched for workers that lacked the module](one-nginx-worker-vouched-for-all.md)
- **Partly open:** [Stamps outlived a time without the module](stamps-outlived-time-without-the-module.md)
- [`done` was false beside a cache that moved as it lost the module](a-cache-moved-as-it-lost-the-module.md)
- [`done` was false once an unguarded cache's agent stopped, or if the cache shared it](done-beside-an-unguarded-cache.md)
- [`vcl.use` of a label held every receipt](an-active-label-held-every-receipt.md)
- [A background fetch that the include did not foresee held every receipt](a-background-fetch-went-unstamped.md)
- [A cache that lost its module and was frozen by its cgroup passed for down](a-cache-that-its-cgroup-froze-passed-for-down.md)
- [A cache that lost its module and was paused at once passed for down](a-cache-that-was-paused-at-once-passed-for-down.md)
- [A former agent's hold ended the present one](a-former-hold-ended-the-present-one.md)
- [A frozen Varnish or nginx was shown as serving](frozen-cache-shown-as-serving.md)
- [A full queue hid a dead cache from a new agent](a-full-queue-hid-a-dead-cache-from-a-new-agent.md)
- [A hold was shown after it had ended](a-hold-was-shown-after-its-end.md)
- [A hung disk stopped an agent's watch on its cache](a-hung-disk-blinded-the-agent.md)
- [A labelled VCL served purged pages after a pilot](labelled-vcl-served-purged-pages-after-a-pilot.md)
- [A late ask lifted an unguarded cache's hold](a-late-ask-lifted-a-hold.md)
- [A late permission emptied a sound cache](a-late-permission-emptied-a-sound-cache.md)
- [A manager's socket hid that Traffic Server had lost its plugin](a-managers-socket-hid-a-missing-plugin.md)
- [A mended label held every receipt](a-mended-label-held-every-receipt.md)
- [A module of 0.5.0 with many workers held every receipt](an-old-module-with-many-workers-held-receipts.md)
- [A new agent ended the wait for a cache that had moved](a-new-agent-ended-a-hold.md)
- [A new agent took a paused, unguarded cache for a dead one](a-new-agent-took-a-paused-cache-for-a-dead-one.md)
- [A reload onto another port ended a hold](a-reload-to-another-port-ended-a-hold.md)
- [A restarted intake said `done` beside an unguarded cache](restarted-intake-said-done-beside-an-unguarded-cache.md)
- [A returning intake brought back a hold that had ended](an-ended-hold-came-back.md)
- [A server with the same port on another address was taken for a dead cache](a-neighbour-was-taken-for-a-dead-cache.md)
- [A Traffic Server that was down under its manager held every receipt](a-dead-cache-under-its-manager-held-every-receipt.md)
- [A Varnish that went back to the older module was called frozen](a-rolled-back-module-was-called-frozen.md)
- [A worker of an nginx that had quit served a purged page](a-quitting-nginx-served-a-purged-page.md)
- [An intake that restarted forgot an unguarded cache whose agent was silent](restarted-intake-forgets-an-unguarded-cache.md)
- [An unguarded cache was forgotten when its agent stopped](an-unguarded-cache-was-forgotten-when-its-agent-stopped.md)
- [An unguarded cache was forgotten when its agent was cut off](an-unguarded-cache-was-forgotten-in-a-split.md)
- [An upgraded agent forgot where its cache listens](an-upgraded-agent-forgot-where-its-cache-listens.md)
- [Beside a second cache, a reload without the module went unseen](a-reload-without-the-module-went-unseen.md)
- [In an upgrade from 0.2.0, a cache that had yet to restart held every receipt](an-upgrade-held-every-receipt.md)
- [One cache's many sockets hid that another had lost its module](many-sockets-hid-an-unguarded-cache.md)
- [One of two caches on an agent froze unseen](one-of-two-caches-froze-unseen.md)
- [One request with 57 header lines held every receipt](one-request-held-every-receipt.md)
- [The agent forgot a cache that was down when another started](a-cache-that-was-down-was-forgotten.md)
- [The health check passed in front of an unguarded cache](the-health-check-passed-in-front-of-an-unguarded-cache.md)
- [Two agents shared one record of listeners](two-agents-shared-a-record-of-listeners.md)
- [With no checkpoint, a reboot lost the caches' addresses](with-no-checkpoint-a-reboot-lost-the-caches-addresses.md)

## The built-in edge

- **Open:** [A crash cost a page's other variants](a-crash-cost-a-pages-other-variants.md)
- **Open:** [A stray error ties a sound section to an overloaded one](a-stray-error-ties-sections-together.md)
- **Partly open:** [A small edge cut off paused private downloads](a-small-edge-cut-off-private-downloads.md)
- **Partly open:** [An origin with slow pages stayed throttled](a-slow-origin-stayed-throttled.md)
- **Partly open:** [The stale copy was not served while a chunked page arrived](no-stale-copy-while-a-chunked-page-arrived.md)
- [A 304 that could not be stored sent a purged body](a-304-that-sets-a-cookie.md)
- [A 403 left a stale copy on the disk](a-403-left-a-stale-copy-on-the-disk.md)
- [A `POST` invalidated nothing if its HTTP/2 reader had left](post-of-a-departed-reader.md)
- [A broken certificate hid a good wildcard](a-broken-certificate-hid-a-wildcard.md)
- [A broken folder got sound pages refused](a-broken-folder-got-sound-pages-refused.md)
- [A broken renewal displaced a good certificate](a-broken-renewal-displaced-a-good-certificate.md)
- [A burst of downloads from the disk outgrew `memory_mib`](downloads-from-the-disk-outgrew-memory.md)
- [A busy edge fetched copies whole that it had on its disk](copies-on-the-disk-were-fetched-whole.md)
- [A cache group reached other hosts and spellings](a-cache-group-reached-too-far.md)
- [A crawler's 403 removed the built-in edge's stale copy](a-crawlers-403-removed-the-edges-copy.md)
- [A few edges let an origin's queue grow again](a-few-edges-let-a-queue-grow-again.md)
- [A full edge stopped collapsing readers of large pages](a-full-edge-stopped-collapsing.md)
- [A hang-up on one reader failed the others](a-hang-up-on-one-reader-failed-the-others.md)
- [A hung origin got other publishers' POSTs refused](a-hung-origin-refused-others-posts.md)
- [A hung origin of many publishers got others' hits refused](a-hung-shared-origin-refused-others-hits.md)
- [A large chunked download was reset for a slow reader](slow-reader-of-a-large-download.md)
- [A length that was stated twice lost the reply](a-length-stated-twice.md)
- [A new `no-cache` page became a 304](no-cache-page-still-becomes-304.md)
- [A partial 200 was cut twice](a-partial-200-was-cut-twice.md)
- [A paused download stopped the other readers](a-paused-download-stopped-the-others.md)
- [A precondition let any reader force a fetch](a-precondition-forced-a-fetch.md)
- [A publisher whose origin hung could not purge at its site](a-hung-origin-blocked-purges-at-the-site.md)
- [A purge sent readers back to an older copy](a-purge-uncovered-an-older-copy.md)
- [A range used up a link that works once](a-range-used-up-a-one-time-link.md)
- [A reader who waited for trailers got the old page after `done`](a-waiting-reader-got-the-old-page-after-done.md)
- [A reboot trusted the wall clock and a closed journal](a-reboot-trusted-the-wall-clock.md)
- [A refused range stopped caching for everyone](a-refused-range-stopped-caching.md)
- [A slow refusal lost a one-time link](a-slow-refusal-lost-a-one-time-link.md)
- [A small edge began at its limit of memory](a-small-edge-began-at-its-limit.md)
- [A stale range went out as the whole file](a-stale-range-went-out-as-the-whole-file.md)
- [A trailer for CDNs kept no page private at the built-in edge](a-trailer-for-cdns-kept-no-page-private.md)
- [An edge could lose its authorities for good, and never read `origin_ca` again](authorities-for-origins.md)
- [An edge that joined with `--ca` answered every `PURGE` with 503](a-joined-edge-passed-no-purge-on.md)
- [An edge with no disk kept every purge](an-edge-with-no-disk-kept-every-purge.md)
- [An edge would not start on a read-only disk](a-read-only-disk-stopped-the-edge.md)
- [An invalid `CDN-Cache-Control` overrode `no-store`](an-invalid-cdn-header-overrode-no-store.md)
- [An invalidated page came back after the journal's disk had refused writes](invalidated-page-outlives-a-read-only-disk.md)
- [An origin's errors were not counted](an-origins-errors-were-not-counted.md)
- [An origin's headers could abort an edge, or take 1.4 GB of it](headers-that-grow.md)
- [An unconfirmed edge flooded the origin with a chunked page](an-unconfirmed-edge-flooded-the-origin-with-a-chunked-page.md)
- [An upgraded edge still shared a `no-store` page](an-upgraded-edge-shared-a-no-store-page.md)
- [An upload that timed out kept its origin connection for good](a-timed-out-upload-kept-its-connection.md)
- [Cancelled `POST`s had every miss refused](cancelled-posts-lock-out-misses.md)
- [Every read cost the origin a whole download](a-download-for-every-read.md)
- [Header names that collide could abort an edge](colliding-header-names-aborted-an-edge.md)
- [Healthy origins were throttled](healthy-origins-were-throttled.md)
- [Large bodies took memory that was not there](large-bodies-took-memory-that-was-not-there.md)
- [Long reply heads stayed in every connection's memory](long-reply-heads-stayed-in-memory.md)
- [New uploads broke off running ones](new-uploads-broke-off-running-ones.md)
- [On a small edge with many threads, a scan evicted the hot pages](a-scan-evicted-hot-pages.md)
- [One client's unfinished uploads had every miss refused](unfinished-uploads-lock-out-misses.md)
- [One client's unread replies had every HTTP/2 request refused](unread-replies-lock-out-http2.md)
- [One failed fetch failed other accounts, and a broken body destroyed the fallback](failures-that-spread.md)
- [One miss had several verdicts](one-miss-had-several-verdicts.md)
- [One publisher's hung origin stopped an edge from serving the others](a-hung-origin-stalled-the-edge.md)
- [Ranges fetched a large file from its start again and again](ranges-refetched-a-file-from-its-start.md)
- [Readers of a 403 waited for two fetches](readers-of-a-403-waited-twice.md)
- [Readers of a changed page waited for a slow disk](readers-waited-for-a-slow-sync.md)
- [Readers who could not be cut off got a page whose purged tag was yet to come](joiners-who-could-not-be-cut-off.md)
- [Readers who log in by `X-AuthToken` counted as guests](joined-names-of-credentials.md)
- [Slow or departed readers filled a publisher's fetches](a-crowd-filled-a-publishers-fetches.md)
- [Slow revalidations took an edge far past `memory_mib`](revalidations-held-evicted-bodies.md)
- [Tags in a trailer were lost](tags-in-a-trailer-were-lost.md)
- [The edge made a 304 of a new private page](edge-makes-304-of-a-private-page.md)
- [The limit on an origin's queue outlasted the queue](a-queues-limit-outlasted-the-queue.md)
- [The throttles of many publishers outgrew `memory_mib`](throttles-outgrew-memory.md)
- [Unread private replies had every miss refused](unread-private-replies-lock-out-misses.md)
- [Uploads to a hung origin had other publishers' hits refused](hung-uploads-refused-others-hits.md)

## The caches' modules

- **Partly open:** [Drops that piled up while the agent was away removed other pages](pending-drops-piled-up-on-bystanders.md)
- [`larkspur_url` with a scheme named no page](larkspur-url-with-a-scheme-named-no-page.md)
- [`std.rollback` undid Varnish's guard](a-rollback-undid-the-guard.md)
- [A 304 came before a purged trailer](a-304-came-before-a-purged-trailer.md)
- [A 304 gave one variant to all of Varnish's readers](a-304-narrowed-vary-in-varnish.md)
- [A 304 lost a tag behind a redirect](a-304-lost-a-tag-behind-a-redirect.md)
- [A 304 revived a Varnish copy with a tag in its trailer, and four other faults of modules](a-304-revived-a-copy-with-a-trailer.md)
- [A `PURGE` at nginx waited a minute for a frozen intake](nginx-purge-hangs-on-a-frozen-intake.md)
- [A `PURGE` sent to an observing cache got 200 and purged nothing](pilot-swallowed-the-sites-own-purges.md)
- [A binary upgrade emptied a sound nginx](binary-upgrade-emptied-a-sound-nginx.md)
- [A cached `POST` got 412 after a soft purge](a-cached-post-got-412.md)
- [A hit-for-pass on errors defeated serve-stale in Varnish](a-hit-for-pass-on-errors-defeated-serve-stale.md)
- [A late rule brought back a purged page in Traffic Server](a-late-rule-reopened-traffic-servers-fallback.md)
- [A Lua balancer crashed nginx](a-lua-balancer-crashed-nginx.md)
- [A note from `vcl_recv` gave all readers one reader's header](a-note-from-vcl-recv-gave-all-one-readers-header.md)
- [A page that a transform had joined came back after a reboot](a-joined-page-came-back-after-a-reboot.md)
- [A page that Lua assembled escaped its fragment's purge](a-page-that-lua-assembled-escaped-its-fragments-purge.md)
- [A page that Traffic Server had joined kept one part's validators](a-joined-page-kept-one-parts-validators.md)
- [A pending drop hit a bystander](pending-drop-hit-a-bystander.md)
- [A purge made Varnish go back to an object that it had replaced](a-purge-uncovered-an-older-object.md)
- [A purge of one variant dropped the others if `Vary` had no spaces](a-vary-without-spaces-dropped-other-variants.md)
- [A query that `try_files` or `error_page` supplied escaped the purge of its path](a-query-that-try-files-supplied-escaped-the-purge.md)
- [A query that an `if` or a `rewrite` supplied escaped the purge of its path](a-query-that-a-script-supplied-escaped-the-purge.md)
- [A quick DNS failure gave 502 despite serve-stale](a-quick-dns-failure-gave-502.md)
- [A redirect's tag missed a target that Traffic Server had already](a-redirects-tag-missed-its-cached-target.md)
- [A resumed download killed an nginx worker](nginx-worker-dies-on-a-renewed-412.md)
- [A revalidation gave one reader's cookie to another](a-cookie-crossed-a-304.md)
- [A shared copy was held only to the bound of the publisher that filled it](a-shared-copy-ignored-the-readers-bound.md)
- [A slow 304 erased a tag at an observing nginx](slow-304-erased-a-tag.md)
- [A stale fallback stored a member's page for every guest](a-stale-fallback-stored-a-members-page-for-guests.md)
- [A stale fallback used up a restart that the VCL counted](a-stale-fallback-used-up-a-restart.md)
- [A tag in a trailer that was not announced was lost](a-tag-in-an-unannounced-trailer-was-lost.md)
- [A Traffic Server reader who tired of waiting had no copy to fall back on](a-reader-who-tired-of-waiting-had-no-fallback.md)
- [A URL that `vcl_miss` changed hid the one that was looked up](vcl-miss-hid-the-url-that-was-looked-up.md)
- [Abandoned HTTP/2 purges leaked nginx's connections](abandoned-http2-purges-leaked-nginx-connections.md)
- [After going back to observing, nginx's readers waited for seconds](going-back-made-nginx-readers-wait.md)
- [An error for two readers cost an unconfirmed Varnish its copy](an-error-hid-a-copy.md)
- [An error page with a ttl replaced a soft-purged copy in Varnish](an-error-page-with-a-ttl-replaced-a-copy.md)
- [An expired copy uncovered an older variant in Varnish](an-expired-copy-uncovered-an-older-variant.md)
- [An nginx copy whose file could not be opened counted as condemned](an-unopened-file-counted-as-condemned.md)
- [An nginx variable kept a purge's token for the origin](nginx-variable-kept-a-purges-token.md)
- [An observing cache lent its address to a stranger's purge](observer-lent-its-address-to-strangers.md)
- [An upgrade kept copies that the earlier release had misread](an-upgrade-kept-misread-copies.md)
- [Copies that nginx kept from 0.2.0 missed purges](nginx-keeps-unpurgeable-copies-from-0.2.0.md)
- [Debian's `esi.so` crashed Traffic Server](debians-esi-crashed-traffic-server.md)
- [Headers that VCL appends to piled up over 304s](headers-piled-up-over-304s.md)
- [In nginx, a default query escaped the purge of its path](a-default-query-escaped-the-purge-of-its-path.md)
- [In nginx, a fragment outlived the purge of its rewritten page](a-fragment-outlived-the-purge-of-its-rewritten-page.md)
- [In nginx, a fragment that was stored alone does not stand in for a soft-purged page's reader](a-fragment-that-was-stored-alone-does-not-stand-in.md)
- [In nginx, an unrelated `set` made a purge drop queries](an-unrelated-set-made-a-purge-drop-queries.md)
- [In nginx, signed URLs escaped the purge of their path](signed-urls-escaped-the-purge-of-their-path.md)
- [nginx dropped a `PURGE`'s header with an underscore](nginx-drops-a-purges-header.md)
- [nginx ignored a 304's new `Vary`](nginx-keeps-an-old-vary.md)
- [nginx joined slices of two versions across a purge](nginx-joins-slices-across-a-purge.md)
- [nginx missed every purge once a script had changed `Host`](nginx-missed-purges-once-a-script-changed-host.md)
- [nginx served a withdrawn page for ever](nginx-served-a-withdrawn-page-for-ever.md)
- [nginx served no stale page when the origin's name did not resolve](no-stale-page-when-the-origins-name-failed.md)
- [nginx stored an uncacheable reply for a reader who had waited](nginx-waiter-stores-an-uncacheable-reply.md)
- [nginx uncovered old variants after a bypass or a miss](nginx-uncovered-variants-after-a-bypass-or-a-miss.md)
- [nginx's `mirror` leaked a purge's token, and kept children from caching](nginx-mirror.md)
- [No purge reached a fragment whose page's host was rewritten](a-fragment-lost-its-publisher.md)
- [One 503 from the origin cost an unconfirmed Varnish its copy](an-error-replaced-an-unconfirmed-object.md)
- [One reader's 403 removed the copy that an unconfirmed cache could fall back on](one-readers-refusal-removed-a-copy-in-doubt.md)
- [One reader's `Surrogate-Capability` gave all the template](a-readers-capability-poisoned-a-cache.md)
- [One shed request deleted an unconfirmed nginx's copy](nginx-deletes-a-copy-for-a-shed-request.md)
- [Operators' VCL restarted the module's own replies](vcl-restarted-the-modules-replies.md)
- [Purges missed URLs that nginx made on the way](nginx-misses-urls-on-the-way.md)
- [Readers got tag headers from Varnish and nginx](readers-got-tag-headers.md)
- [Some spellings of a host or a redirect escaped purges](some-spellings-of-a-request-escaped-purges.md)
- [Tags that VCL removed above the include were lost](tags-removed-above-the-include.md)
- [The nginx module ran other modules' scripts again](nginx-ran-other-modules-scripts-again.md)
- [The plugin broke a request that `s3_auth` had signed](the-plugin-broke-a-signed-request.md)
- [Traffic Server compressed each slice by itself](traffic-server-compressed-each-slice-by-itself.md)
- [Traffic Server crashed under a rule's setting for the write lock](traffic-server-crashed-under-a-rules-lock-setting.md)
- [Traffic Server crashed while it waited for a transform's write lock](traffic-server-crashed-waiting-for-a-transforms-lock.md)
- [Traffic Server fell back on a page that was purged while its origin hung](traffic-server-fell-back-on-a-page-purged-in-mid-fetch.md)
- [Traffic Server joined slices of two versions](traffic-server-joined-slices-of-two-versions.md)
- [Traffic Server lost a tag in a trailer that was not announced](traffic-server-lost-a-tag-in-a-trailer.md)
- [Traffic Server measured a range by the purged copy](traffic-server-measured-a-range-by-the-purged-copy.md)
- [Traffic Server refused the readers of a chunked page](traffic-server-refused-the-readers-of-a-chunked-page.md)
- [Traffic Server resumed a download from another version's stored ranges](traffic-server-resumed-from-another-versions-ranges.md)
- [Traffic Server resumed a download of a purged file](traffic-server-resumed-a-purged-download.md)
- [Traffic Server's parser hid a URL from its purge](traffic-servers-parser-hid-a-url-from-its-purge.md)
- [Traffic Server's plugin took writes for fetches](traffic-server-took-writes-for-fetches.md)
- [Under serve-stale, a DNS timeout crashed nginx's worker or made it spin](a-dns-timeout-crashed-nginx.md)
- [Varnish ended a broken-off body as if it were whole](varnish-ended-a-broken-body-as-if-whole.md)
- [Varnish ended a broken-off body as if whole, if it unzipped it or ignored a range](varnish-ended-an-unzipped-body-as-if-whole.md)
- [Varnish panicked after a VCL was discarded](varnish-panicked-after-a-vcl-was-discarded.md)
- [Varnish served a page with many tags to one reader at a time](readers-queued-for-a-page-with-many-tags.md)

## Shields and stacked caches

- **Partly open:** [A header that VCL withholds came on a shield's 304](a-withheld-header-came-on-a-304.md)
- **Partly open:** [A slow page was fetched twice through a shield](a-slow-page-was-fetched-twice.md)
- **Partly open:** [Enforcing the tier behind defeated the observing front's own tag purges](enforcing-behind-defeated-the-fronts-bans.md)
- **Partly open:** [Traffic Server did not escalate a failure after it had dropped a shield's reply](traffic-server-did-not-escalate-after-a-shields-reply.md)
- [`larkspur_url` gave 502 in front of a cache](larkspur-url-gave-502-before-a-cache.md)
- [A 304 that was not kept passed for the reader's own fetch](a-304-that-was-not-kept-passed-for-a-fetch.md)
- [A built-in shield hid `Surrogate-Control: no-store` from its child](built-in-shield-hid-surrogate-control.md)
- [A built-in shield hid from the origin that its child does ESI](a-shield-hid-that-its-child-does-esi.md)
- [A cache could not tell whether its backend was one](one-cache-behind-another.md)
- [A child gave one reader's page to all who waited](waiting-readers-shared-a-personal-page.md)
- [A child kept a raw template](a-child-kept-a-raw-template.md)
- [A child went past its former shield's access control](a-child-went-past-its-former-shield.md)
- [A child's own `Surrogate-Capability` gave its shield's readers the template](a-childs-capability-poisoned-its-shield.md)
- [A group's invalidation defeated the shield](a-group-invalidation-defeated-the-shield.md)
- [A label without keys hid that the reply was shared](a-label-without-keys-hid-a-shared-copy.md)
- [A page lived up to a second too long through a built-in shield](a-second-more-through-a-shield.md)
- [A page that an observing Varnish passed escaped its tag's purge](observed-pass-hid-its-tags-unmarked.md)
- [A page that was renamed in front of a guarded cache outlived its purge](a-renamed-page-outlived-its-purge.md)
- [A read that Varnish renamed and piped escaped its purge](a-renamed-read-escaped-through-a-pipe.md)
- [A refresh in `vcl_hit` looped behind a shield](a-refresh-in-vcl-hit-looped-behind-a-shield.md)
- [A refused purge can be undone at a child](a-refused-purge-can-be-undone-at-a-child.md)
- [A relay overruled its config's `Accept-Encoding`](a-relay-overruled-its-configs-accept-encoding.md)
- [A relay's rule hid tags from the cache in front](a-relays-rule-hid-tags-from-the-cache-in-front.md)
- [A restarted child went back to an older page through its shield](a-restarted-child-went-back.md)
- [A retry by VCL repeated the backend that the shield had just asked](an-operators-retry-repeated-the-failing-backend.md)
- [A returning lease costs a child one check](a-returning-lease-costs-a-child-one-check.md)
- [A revoked shield still fed its children](revoked-shield-feeds-its-children.md)
- [A shield asked in another version of HTTP than its child](a-shield-asked-in-another-version.md)
- [A shield breaks off a page with a tag in an unannounced trailer](a-shield-breaks-off-a-page-with-an-unannounced-trailer.md)
- [A shield gave a waiting child the copy that the awaited purge had killed](a-waiting-child-got-a-purged-copy.md)
- [A shield mixed what an nginx child kept apart by cache zone](a-shield-mixed-a-childs-zones.md)
- [A shield mixed what its child kept apart](a-shield-mixed-what-its-child-kept-apart.md)
- [A shield never regained a page that its children had](a-shield-never-regained-a-page.md)
- [A shield sent a director's load to one backend](shield-took-a-directors-turns.md)
- [A shield spared an origin that it could not reach](a-shield-spared-an-origin-that-it-could-not-reach.md)
- [A shield stored what its child withheld](a-shield-stored-what-its-child-withheld.md)
- [A shield went on serving a child's former backend](shield-serves-a-former-backend.md)
- [A shield's 304 had another reader's cookie](a-shields-304-had-anothers-cookie.md)
- [A shield's `vcl_deliver` hid `Vary` from its children](a-shields-vcl-deliver-hid-vary.md)
- [A shield's copy passed for the reader's own fetch](a-shields-copy-passed-for-a-fetch.md)
- [A site's own header passed as harmless](a-sites-header-passed-as-harmless.md)
- [A ttl from VCL was lived once in each tier](a-ttl-from-vcl-added-up-over-two-tiers.md)
- [A URL that was added after `try_shield` did not purge the shield](add-url-after-try-shield.md)
- [A Varnish child lost its grace when the origin was down](a-varnish-child-lost-its-grace.md)
- [A Varnish child rewrote a request twice when its shield failed](a-request-was-rewritten-twice.md)
- [A Varnish or nginx shield mixed readers whom its built-in child keeps apart](shield-mixed-a-built-in-childs-readers.md)
- [A Varnish shield passed half a page on as whole](a-varnish-shield-passed-half-a-page-as-whole.md)
- [A Varnish shield's label lacked the tags from before a restart](a-label-lacked-tags-from-before-a-restart.md)
- [An `error_page` with a whole URL hid a cache behind that no purge reached](an-error-page-with-a-url-escaped-purges.md)
- [An nginx child corrupted a `slice` download when its shield failed](nginx-child-corrupts-a-sliced-download.md)
- [An nginx child sent a slow `POST` twice](nginx-child-sends-a-post-twice.md)
- [An nginx child served expired pages when only its shield was dead](nginx-child-serves-stale-for-a-dead-shield.md)
- [An nginx child stored half a page as whole](nginx-child-stores-half-a-page.md)
- [An nginx child's uncached location was cached by its shield, or by `@origin`](an-uncached-location-was-cached-after-all.md)
- [An nginx child's uncached reads filled its Varnish shield](uncached-reads-filled-a-varnish-shield.md)
- [An nginx shield labelled what it had made for one reader as a shared copy](an-nginx-shield-vouched-for-a-tailored-page.md)
- [An nginx shield mixed the variants that its built-in child keeps apart](a-shield-mixed-implied-variants.md)
- [An unconfirmed child told its shield that a URL had not been purged](an-unconfirmed-child-vouched.md)
- [An unconfirmed nginx cut off sliced downloads from its shield](an-unconfirmed-child-cut-off-sliced-downloads.md)
- [Behind a Varnish shield, fragments lost the reader's cookie](fragments-lost-the-readers-cookie-in-varnish.md)
- [Behind an nginx shield, fragments lost the reader's cookie](fragments-lost-the-readers-cookie-in-nginx.md)
- [Children kept a page past its lifetime at their Varnish shield](children-outlived-their-varnish-shields-copy.md)
- [Children of an nginx shield mixed what `Vary` keeps apart](an-nginx-shield-went-by-half-of-vary.md)
- [Children shared a personal page that their shield had composed](children-shared-a-page-that-their-shield-composed.md)
- [In nginx, a redirect from the cache behind escaped purges](a-redirect-from-the-cache-behind-escaped-purges.md)
- [In nginx, a subrequest to the cache behind dropped the reader](a-subrequest-to-the-cache-behind-dropped-the-reader.md)
- [nginx acted on an old reply that it passed over](nginx-acted-on-a-reply-that-it-passed-over.md)
- [nginx never used an `upstream` of shields over TLS](nginx-never-used-listed-shields-over-tls.md)
- [nginx sent a WebSocket's handshake to its shield](a-websocket-went-to-the-shield.md)
- [nginx shared across tiers what one tier keeps apart](nginx-shares-what-a-tier-keeps-apart.md)
- [nginx tried `proxy_no_cache` on half a reply](nginx-tried-no-cache-on-half-a-reply.md)
- [No purge reached a Varnish behind a default nginx](no-purge-reached-varnish-behind-a-default-nginx.md)
- [One cache before another gave 502 if the publisher's host was not the first forwarded one](two-forwarded-hosts-got-502-in-a-stack.md)
- [One reader's `Connection` header decided what a child stored](connection-header-poisons-a-child.md)
- [One shield's 304 answered a soft purge that it never saw](another-shields-304.md)
- [Readers of a built-in edge hung on a frozen shield](a-frozen-shield.md)
- [Tags in a trailer never purged a child's copy](tags-in-a-trailer.md)
- [The manual's line for ESI at children gave readers the raw template](the-manuals-line-for-esi-gave-raw-templates.md)
- [Through a shield, every download of a changed file ended early](shield-keeps-a-sliced-download-broken.md)
- [Traffic Server transformed a page twice behind a shield](traffic-server-transformed-a-page-twice.md)
- [Traffic Server's children shared nothing at their shield](traffic-servers-children-shared-nothing.md)
- [Traffic Server's rules edited a request twice after its shield failed](traffic-servers-rules-edited-a-request-twice.md)
- [Trying `proxy_no_cache` early replaced a location's `$1`](an-early-trial-replaced-nginxs-captures.md)
- [Two things that only a Varnish shield does miss some of its child's readers](lines-that-only-a-varnish-shield-has.md)
- [Two Traffic Servers refused an nginx behind them](two-traffic-servers-refused-an-nginx-behind-them.md)
- [Varnish went from a silent shield to a backend that had fallen sick](a-retry-went-to-a-backend-that-had-fallen-sick.md)
- [Varnish's `.host_header` kept a former backend behind the shield](host-header-named-a-former-backend.md)
- [With `proxy_cache_lock`, an nginx child's readers took turns for a page that it might not keep](a-locked-nginx-child-queued-its-readers.md)
- [With the manual's shield lines, an nginx child gave one site's pages to another's readers](an-nginx-child-mixed-its-sites.md)

## The lab and the tests

- **Open:** [The checks of time excuse a slow join](what-the-checks-of-time-excuse.md)
- [`larkspur up` could fail to restart a cluster](up-lost-a-race-for-the-table.md)
- [A check that some seeds skipped](a-check-that-half-the-seeds-skipped.md)
- [A cluster was ready before its origin leases](ready-before-its-origin-lease.md)
- [A dead cache was shown in time after all](a-dead-cache-was-shown-in-time.md)
- [A report left out its tuning, and its hits disagreed with its chart](a-report-left-out-its-tuning.md)
- [A report's pooled figures were better than its own rows](a-report-flattered-itself.md)
- [A starved benchmark of tiers failed](a-starved-benchmark-of-tiers-failed.md)
- [A test of the disk needed the program to stay small](a-test-needed-the-program-to-stay-small.md)
- [Checks that rested on chance](checks-that-rested-on-chance.md)
- [Random configs failed by chance](random-configs-failed-by-chance.md)
- [Repair was tested at a spacing that is not shipped](repair-was-tested-at-a-spacing-that-is-not-shipped.md)
- [Retries filled the load generator's link](retries-filled-the-load-generators-link.md)
- [Servers that were starting failed the test of 500](starting-servers-failed-the-test-of-500.md)
- [Tests that could pass or fail by chance](tests-that-could-pass-or-fail-by-chance.md)
- [The benchmark took a fallback for an over-purge](the-benchmark-took-a-fallback-for-an-over-purge.md)
- [The checker blamed a read that was held back](checker-blamed-a-held-back-read.md)
- [The checker held a child to a change that no purge had named](the-checker-held-a-child-to-an-unpurged-change.md)
- [The checker timed a machine that stood still](the-checker-timed-a-machine-that-stood-still.md)
- [The lab's `saved` asked for too few disks](saved-counted-too-few-voters.md)
- [The load generator ran out of ports, and blamed the intake](the-load-generator-ran-out-of-ports.md)
- [The public caching tests outlasted their own copies](the-caching-suite-outlasted-its-copies.md)
- [The test of a hung disk depended on the edge's memory](a-hung-disks-test-depended-on-memory.md)
- [Two 404s after every disk was lost](two-404s-after-every-disk-was-lost.md)
- [Two parts lost touch, and the whole report with them](lost-parts.md)
- [Two tests failed in a quarter or a third of their runs](two-tests-that-failed-one-run-in-four.md)
- [What a record under faults still shows](what-the-record-still-shows.md)
