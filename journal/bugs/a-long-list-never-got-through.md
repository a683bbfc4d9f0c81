# `larkspur purge` could never finish a long list on a slow link or under a low rate

**Found by** two model testers of the clients.

**How it showed.** At 720 kbit/s each try at a batch of 1 MB ran out of its 8 s. At 250 purges a second the command gave up after its first batch, however often it was run.

**Cause.** Batches had one size. And the wait that the first batch had earned was counted against the second's `--timeout`.

**Fix.** A request that breaks off or runs out of time is sent again in quarters, down to 16 KiB, and later ones keep that size. The first pause after a saved batch is always waited out.

**Cost.** An intake that hangs makes later batches smaller too.

**Test.** `crates/larkspur/tests/publishing/long_lists.rs`.
