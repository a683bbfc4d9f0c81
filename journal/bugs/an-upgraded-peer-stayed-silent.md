# An intake took an upgraded peer for silent, and skipped a refill of its history

**Seen.** A model tester upgraded five intakes one at a time from 0.3.0, and later removed one. The intake that had to copy its history said that it was well without having done so. One replaced disk then lost all 200 records.

**Cause.** A peer that answered a survey with nothing was noted as an earlier release, so that an upgrade would not wait for it. Nothing took the note back. Any answer that failed would have set it too.

**Fix.** Intakes of different wires no longer hear each other, so the note has no use. It is deleted, with the other allowances for live peers of 0.3.0 in the history's messages.
A peer is now silent only while the protocol does not hear it. The tester's script needs a live upgrade from 0.3.0, which no longer exists. Its control, in which the note is absent, always passed.
