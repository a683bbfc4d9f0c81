# A graceful stop began the wait for old leases again

**Found by** a model tester of the core, whose rolling restart came 3 s into a new network.

**Seen.** Intakes that were stopped within 9 s of a crash or of the network's birth held receipts for 9 s more.

**Cause.** A process that was still waiting out leases left no succession.

**Fix.** It leaves one with what remains of its wait, as far as its own clock and a peer's have both shown. The next process waits out only that.

**What cannot be fixed.** A new network's first 9 s. Take a network whose intakes lose their disks while one edge is cut off with a fresh lease, and start them again with the same configs and secrets.
They read the same files and get the same messages as a first network does, so whatever one of them says at a given moment, the other says too. `done` before that lease has run out would be false.
A mark that `init` leaves and the first start deletes would not help, since a backup or a tool that deploys files puts it back.

The tester's script therefore still waits, for 5.5 s where it was 8.6 s.

**Cost.** One more field in `history/succession.json`.

**Test.** `a_graceful_stop_soon_after_a_crash_delays_no_receipt` and `a_graceful_stop_does_not_cut_short_the_wait_after_a_crash`.
