# A cursor crossed a fork at an intake with a new disk

**Found by** a model that read the code, and shown by a model tester of aged networks.

**Seen.** The same snapshots were put back twice, the logs passed the place, and one intake got a new disk. It took a cursor of the first past, and gave none of 100 purges and no flush.

**Cause.** [The earlier fix](a-cursor-crossed-a-fork.md) took any cursor if the log had no frame there, and any that had no hash.

**Fix.** A cursor must be proven by its own frame, the next frame's link or a sweep. One without a hash is taken only by an intake that also lacks the frame.

**Cost.** While an intake lacks an idle stream's last frame, cursors do not pass between it and the others. A follower then tries the rest, and flushes once if none takes its cursor.

**Left.** Two intakes that both lack the frame, one in each past, cannot tell those apart. Refusing there would flush their followers at every request.

**Test.** `only_its_own_frame_or_the_next_ones_link_proves_a_place`.
