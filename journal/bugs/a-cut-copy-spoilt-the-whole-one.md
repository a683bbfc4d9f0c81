# A cut copy of the file kept the whole one out

**Found by** a model tester of the table. A master copy that removed a publisher arrived cut short, and then whole. The whole one was refused, at every intake, for a conflict. The removed publisher's site went on.

**Cause.** [A broken file's revocations count](broken-file-revoked-nothing.md), and a removal writes one for each token. So the publisher had changed "elsewhere" by the time its removal came.

**Fix.** A publisher that has only lost tokens can be removed by a file, or its ID given to another.

**Cost.** None. The removal would have ended those tokens too.

**Test.** `a_whole_copy_is_taken_after_a_cut_one_has_revoked_its_tokens`.
