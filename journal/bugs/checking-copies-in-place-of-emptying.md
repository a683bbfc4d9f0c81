# Checking each copy in place of emptying the cache saves nothing

**Open.** Model testers of the manual's assumptions and of the runbooks found two faults that empty caches.

- An agent restarts while a majority with one old disk goes on without a frame that the agent has.
- Two intakes of three are replaced together.

Forks, restores and an absence beyond the logs do the same. The proposed cure for all was a sweep in place of the emptying.

**The attempt.** A build swept at every last resort. It was run on real processes, once for each case, with 20 copies that no purge named.

| Copies fetched again in full | Emptying | Sweeping instead | Control, which only sweeps |
|---|---|---|---|
| One old disk | 20 | 20 | 20 |
| Two replaced disks | 20 | 20 | 20 |

**Why it failed.** The proposal dates from when a sweep cost a 304. But the missing purge may be a hard one, so [a sweep now sends no validator](etag-defeats-a-missed-hard-purge.md), and its copies are never served stale. A kept body has no use.
The change would only have renamed the loss, and was taken out.

**Why one fetch is needed.** In one history, the lost disks held nothing that the server lacks. In the other, they alone had saved one more hard purge, of a page whose `ETag` stayed the same. All that survives is equal in both.

**What did help** was to keep a server that has missed nothing from losing its place: [its landmark](a-landmark-that-no-intake-had.md), [the logs' reach](a-new-disk-discarded-what-it-had-copied.md) and [a slow peer](a-reboot-among-slow-peers-swept.md).
Seed 154 of `origins-in-chaos.toml` once lost a cache too. It passes on 0.5.0 as well as now, so its cause stays unknown.

**Tests.** Two expected failures, `…_starts_ahead_of_a_majority_with_an_old_disk_empties_its_cache` and `…_two_lost_disks_of_three_empty_a_cache_that_has_every_purge`.
`an_edge_that_is_ahead_of_a_majority_with_an_old_disk_pays_nothing_more_at_its_next_restart` bounds the harm.

## Proposals that were only weighed

None of these was built.

| Proposal | Objection |
|---|---|
| Sweep if a day's backlog takes over 30 s to read | A server that was away for under 26 hours would then lose every copy, which it now keeps |
| Save a checkpoint before the first lease | It would save a new server's first 5 s of copies, and a hung disk would hold up its start |
| Stamp copies with positions, to spare those fetched after their purge across a reboot | It changes every cache's stamps, to spare copies from between two checkpoints |
| Draw a branch's name again if its short form is known | In a fork the other name is the very thing that was forgotten. A wider name changes the form of IDs |
| Hold `done`, or issue old IDs, beside an intake of 0.4.0 or earlier | Those speak another wire version. The upgrade's steps stop them first |
| Give a restored network a later identity when a stranded server shows one | Every log and ID is bound to the identity. Writing it into backups looks simpler, and is untried |

## The choice that is left

A sweep could send a strong `ETag` again, while an unconfirmed server still fetches whole pages. A power cut would then cost 304s, and sweeping in place of emptying would keep the bodies. The price is an old page where a hard purge is lost for good and the origin has kept a strong `ETag` for a changed page. It is untried.
