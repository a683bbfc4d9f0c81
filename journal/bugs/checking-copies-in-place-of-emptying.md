# A server that lost its place emptied its cache

**Found by** model testers of the manual's assumptions and of the runbooks.

**How it showed.** Every copy was fetched again in full when:

- an agent restarted while a majority with one old disk went on without a frame that the agent had;
- two intakes of three were replaced together;
- a server had followed a fork, such as snapshots of removed intakes.

**Cause.** Emptying the cache was the only way to skip a frame. Empty disks also marked all their earlier epochs as discarded, which no server's position covers.

**A first attempt failed.** It swept at every last resort. On real processes 20 of 20 copies were still fetched in full, as they were in the control, since [sweeps sent no validator](etag-defeats-a-missed-hard-purge.md) at that time.

**Fix.**

- A sweep sends a strong `ETag` again. An unconfirmed server still sends none.
- A server whose bookmark is ahead only in silent streams sweeps its own cache. It takes the intakes' frame in the streams concerned, and reads the others from its bookmark, so their hard purges stay hard.
- Empty and old disks discard nothing. They open with a sweep, and report that they lack frames until a majority has saved it. Otherwise a peer could recover between the decision and the sweep.

**Cost.** A sweep keeps an old page if it stands in for a hard purge, and the origin has kept a strong `ETag` for a changed page.
In one history, the lost disks held nothing that the server lacks. In the other, they alone had saved that purge. All that survives is equal in both, so the only alternative is to fetch every copy whole after every such fault.
If a holder of the purge returns, it [sends it again](../../docs/developers/recovery.md#sweeps) as a hard one.

**What still empties a cache.** A restore, an absence beyond the logs, and frames that most logs have lost to damage. In each the server is known to have missed purges, which may be hard.

**The attempt on forks was undone.** A server that left a fork swept too, and jumped to the intakes' newest frame. That kept the bodies, but a model tester showed that it skipped a hard purge which the logs still held: with an unchanged `ETag`, the old page was a hit after `done`. A server does not know where the branches part, so it cannot read on from there. Forks still empty a cache.
The same harm for a restarted server [was fixed by reading the stream again](a-sweep-skipped-a-forks-hard-purge.md).

**Tests.** `the_loss_of_most_disks_costs_a_sweep_and_empties_no_cache`, `a_sweep_costs_a_revalidation_and_no_body`, and a former expected failure whose name ends in `_keeps_its_copies`. The model of disks fails without `OutdatedMajoritySweeps`.

**On real processes.** The script for one old disk passes. The script for two lost disks cannot set itself up, since such a loss now waits for `publisher approve` and `node give-up --unlisted`. With those two commands added, 0 of 20 copies were fetched in full, against 20 of 20 before the fix.

**What also helped** was to keep a server that has missed nothing from losing its place: [its landmark](a-landmark-that-no-intake-had.md), [the logs' reach](a-new-disk-discarded-what-it-had-copied.md) and [a slow peer](a-reboot-among-slow-peers-swept.md).
Seed 154 of `origins-in-chaos.toml` once lost a cache too. It passes on 0.5.0 as well as now, so its cause stays unknown.

## Attempts that were built and dropped

Each was a few lines, and was run on the scripted network. Each made its expected failure pass.

| Attempt | What happened |
|---|---|
| After an absence beyond the logs, sweep and skip only the discarded frames | The cache was kept, and the test that demands an emptying there failed. The server is known to have missed purges, so a plain absence would turn hard ones soft. That trades fetches for old pages |
| Sweep and skip a backlog that has lasted 20 s | The server gave hits within 30 s, without reading the rest. Hard purges that the logs hold would act as soft ones. Reading them afterwards was not built, and would leave that gap open for minutes |
| Let a server follow any network at work, so that clocks which went back cannot strand it | The stranded server joined, and three tests of safety failed. A server went back to a lost network, and one changed networks three times |

Two more costs have expected failures, but no attempt.

- **A bare majority takes no change after a power cut.** Its intakes see the same whether their disks are sound or one is an old copy, and in the second history a change would undo an acknowledged one. `a_copied_disk_undoes_no_change_…` is that history, and shows that the wait ends when the rest return.
- **A reboot drops copies whose key was purged since the checkpoint.** Nothing on disk says when that purge was applied, so a fix needs a new record.

## Old seeds, run again

Seeds 606688, 724058, 3001831 and 3000481 of `chaos`, and seed 154 of `origins-in-chaos.toml`, now fail no safety check. Seed 3000481 misses `fast`. A seed draws other faults whenever the scenario changes, so this does not show that their causes are gone.
The faults of seed 724058 are written out among the pinned ones, which pass.

## Proposals that were only weighed

None of these was built.

| Proposal | Objection |
|---|---|
| Save a checkpoint before the first lease | It would save a new server's first 5 s of copies, and a hung disk would hold up its start |
| Stamp copies with positions, to spare those fetched after their purge across a reboot | It changes every cache's stamps, to spare copies from between two checkpoints |
| Draw a branch's name again if its short form is known | In a fork the other name is the very thing that was forgotten. A wider name changes the form of IDs |
| Hold `done`, or issue old IDs, beside an intake of 0.4.0 or earlier | Those speak another wire version. The upgrade's steps stop them first |
| Give a restored network a later identity when a stranded server shows one | Every log and ID is bound to the identity. Writing it into backups looks simpler, and is untried |

**Later.** Sweeps now drop bodies, and a server that is ahead of the intakes empties its cache again: [hard-purges-stay-hard](../hard-purges-stay-hard.md).
