# A frame above a dead intake's hole purged again every minute

**Found by** a model tester who dropped one frame, let the next out, and killed the intake.

**How it showed.** Pages that were fetched long afterwards were checked with the origin once a minute.

**Cause.** No vouch ever names such a frame, so an edge forgets it after a minute, as it must a false one. The intakes go on offering it, and it came back as new.

**Fix.** An edge remembers when the last 512 forgotten frames first came, by their links, and dates them by that. The frame is still fetched each minute, but touches no later copy.

**Cost.** At most 30 kB for each stream.

**Test.** `a_frame_above_a_dead_intakes_hole_keeps_its_first_dates_however_often_it_comes`, in `crates/protocol/tests/scripted`.
