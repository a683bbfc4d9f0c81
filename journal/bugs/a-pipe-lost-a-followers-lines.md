# A pipe lost a follower's lines

**Found by** a model tester of the feed.

**Seen.** `larkspur follow --cursor-file FILE | consumer` was killed and started again. The consumer never got 39 of 50 purges, and no flush.

**Cause.** The cursor was saved once the lines were in the pipe.

**Fix.** Once a line has gone to anything but a file, the cursor is saved with a flush owed. A file is synced before the cursor. `/readyz` counts only what has left the pipe, and a reader's end is an error if there is a cursor file.

Clearing the debt at a clean end would not be sound. One signal often stops both programs, and the consumer may have read lines that it has not acted on.

**Cost.** Each restart of such a pipeline begins with a flush.

**Test.** `a_start_brings_a_flush_after_lines_went_into_a_pipe_and_not_after_they_went_into_a_file`.
