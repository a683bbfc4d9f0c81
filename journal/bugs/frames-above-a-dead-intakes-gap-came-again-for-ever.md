# Frames above a dead intake's gap came again for ever

**Found by** a model tester of splits and crashes.

**Seen.** An intake lost a frame, sent later ones, and died. Each restart of an agent applied those later purges again, and a shield's children did so every minute. With five or more gaps, no child got a page from its shield again.

**Cause.** Servers forget frames that no vouch reaches after 60 s, and stop handing them out after 10 s. Intakes offered a quiet stream's last 256 frames for ever, so servers pulled them straight back.

**Fix.** No node offers or repairs frames above a gap once it has taken nothing of that stream for 10 s. A gap that can be filled is filled from some peer's prefix, and the frames above are then handed out again.

**Cost.** An agent that restarts within about 10 s of the intake's death applies them once more. Five or more gaps still shut the shields for a minute. An intake with 0.6.0 goes on offering them.

**Test.** `a_frame_above_a_dead_intakes_gap_is_applied_once_and_then_leaves_the_demand_on_shields`, `nor_does_a_restarted_server_apply_it_again` and `it_is_handed_out_again_once_the_gap_is_filled`. `a_frame_above_a_dead_intakes_hole_keeps_its_first_dates_however_often_it_comes` had relied on the bug to bring its frame back, and now sends it again itself.
