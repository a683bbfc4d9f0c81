# An intake's last records are lost with its disk

It is fixed by [witnesses](../witnesses.md). This entry keeps the first attempt, which failed.

**Cause.** A record is copied after its purge is acknowledged.

**Tried.** The reply waited until the record was written and another intake had said that it held it. Three intakes ran on loopback, on a busy machine, once each way.

| | As it is | Waiting for the copy |
|---|---|---|
| Acknowledgement of 100 purges, p50 and p95 | 4.3 and 9.3 ms | 14.6 and 28.8 ms |
| The first one after the keeper is paused | 3.5 ms | 10.9 s, until another stood in |
| The last record, after a crash and a new disk | Lost | Kept |

It keeps the record, but one silent intake then holds up its neighbour's acknowledgements for ten times the promised second. Between cities it also adds at least a round trip to each. So it was not kept.

**Test.** `a_record_that_its_keeper_has_yet_to_copy_outlives_its_disk`.
