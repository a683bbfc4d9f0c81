# A slow disk passes for a stuck one

**Found by** `chaos`, in seed 9400189, which failed `no-over-purge`, `catch-up` and `not-hiding`. No old page was served.

**How it shows.** One of three intakes reboots while another's syncs take 1.9 s. It sweeps, so every copy is revalidated once. Those two faults alone show it in seven seeds of eight.

**Cause.** A peer that is heard quickly and has not answered the claim is taken to have a stuck disk. So it is waited for 3 s, and not 10. The checker expects no sweep there.

**An attempt, not kept.** `awaits_live_peer` waited for every peer that is heard. The seed then passed `no-over-purge`, and so did all eight. But beside a disk that really is stuck, purges were accepted again after 10.7 s in place of 3.7.
That breaks the promise of 7 s, and `an_intake_whose_disk_is_stuck_counts_as_missing` failed. A mend would have to see that the peer's syncs still end.

**Fix.** Each report has its sender's count of synced writes. A peer whose count has risen in the last 3 s is waited for 10 s. A sync of over 3 s still passes for a stuck disk.

**Test.** `an_intake_that_reboots_beside_a_slow_disk_makes_no_sweep`. The test of a stuck disk is unchanged.
