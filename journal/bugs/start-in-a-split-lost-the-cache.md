# An edge that started in a split emptied its cache at the heal

**Found by** model testers of the protocol and the core, in three forms. A later one found a fourth, in which the edge first waited 25 s.

**How it showed.** The edge heard its city, filled its cache, and lost it all at the heal, though the logs reached back to its start. Nothing stale was served.

| Cause | Fix |
|---|---|
| A cut-off intake answered without a date. The frame that it vouched for then kept the edge from taking its peer's word. | Any grant is a start, dated or not. |
| The peer named a frame that was never saved. Its intake wrote it off, so no link led back to it. | A node names the frame that it had proven a confirmation and half a second earlier. |
| Retention deleted a quiet or removed stream's last frame, so a restarted intake knew no link for it. No first word was then complete, or none could be proven. | The log writes each stream's last frame again when its segment goes. |
| A head that had itself started in the split had proven no frame, so it named none to a later member. | It repeats the frames that it was told of. The member tests their links for itself, so no more is trusted. |
| A head that had resumed from its bookmark in the split had no links either. The gate has no room for one in each stream. | An edge resumes only on a grant or on an answer, which names such frames, and it repeats those. It asks back whoever asks it, since a head may ask nobody else. |

Taking a position without a link on a peer's word was considered. A lying edge could then make a new one skip purges.

**Cost.** Such an edge reads up to two seconds more of each stream, and checks the copies that those purges match. The log's format is unchanged.

**What remains.** If every edge on the cut-off side is down at once, none of them knows a link any longer, and a new one has no start until the heal. A link that an earlier release has already deleted does not come back, and an intake that was added later never had it. Such a stream has a link again at its next frame, which a removed intake's never gets.

**Tests.** `a_server_that_starts_in_a_split_does_not_read_the_logs_from_their_beginning`, `a_server_whose_head_resumed_in_the_same_split_keeps_its_copies` and `a_server_whose_head_started_in_the_same_split_keeps_its_copies`, in `crates/protocol/tests/scripted`, and `a_quiet_streams_last_frame_outlives_the_retention`, in `crates/log/tests`.
