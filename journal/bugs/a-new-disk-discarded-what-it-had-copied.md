# A new disk discarded all that it had copied

**Found by** a model tester of the core.

**Seen.** The logs stood at their cap, and each intake got a new disk in turn. A server that had been away for 46 s then emptied its cache.

**Cause.** An intake that copies old frames writes fresh ones among them. Deleting its first segment raised the discard mark to the highest frame there, and so past nearly the whole log.

**Fix.** Frames that lie above chunks of later segments are written again before their segment goes, as frames above a gap already were. This also serves an intake that catches up after a long absence.
Holding fresh frames back until the copy is done would have served only new disks, and would have made the copy chase the stream.

**Cost.** A deletion may write another sixteenth of a segment again.

**What remains.** The former rule applies if fresh frames fill more than that share, or if a full disk forces the deletion.

**Test.** `fresh_frames_among_the_oldest_do_not_take_all_between_with_them`.
