# An intake's last records are lost with its disk

This is still open. The purges take effect, and searches of that time say that they are not complete.

**Cause.** A record is copied after its purge is acknowledged.

**Tried.** The reply waited until the record was written and another intake had said that it held it. Three intakes ran on loopback, on a busy machine, once each way.

| | As it is | Waiting for the copy |
|---|---|---|
| Acknowledgement of 100 purges, p50 and p95 | 4.3 and 9.3 ms | 14.6 and 28.8 ms |
| The first one after the keeper is paused | 3.5 ms | 10.9 s, until another stood in |
| The last record, after a crash and a new disk | Lost | Kept |

It keeps the record, but one silent intake then holds up its neighbour's acknowledgements for ten times the promised second. Between cities it also adds at least a round trip to each. So it was not kept.

What is left to try is to put the sealed text in the log, where the same majority saves it. That needs a new kind of frame, which 0.5.0 could not pass on during an upgrade.

**Test.** `known_issue_a_record_that_has_no_copy_yet_is_lost_with_its_disk`, which also checks that the search owns up to the loss.
