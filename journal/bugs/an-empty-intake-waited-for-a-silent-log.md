# An empty intake waited for a log that it could not reach

**Found by** a test of the history, which failed in 6 of 8 runs when an empty intake's links to both peers were cut.

**How it showed.** The intake stayed at version 0 of the table, and never recovered. On the scripted network it stalled in 21 of 24 layouts of cities.

**Cause.** A count of its packets showed that the table had come, and that it kept fetching chunks over the cut links. Another intake's report stands for an offer of its chunks, and reports came round the cut. So each failed download was followed by another from a log, which ranks before the cities that offered the same chunk.

**Fix.** An intake passes over a log that does not answer, if any other source offers the chunk. With no other offer it still tries, so the end of a split costs no further round trip.

**A first attempt** did that for every reader. It failed `it_takes_seconds_although_four_datagrams_in_five_are_lost`, probably since a log behind heavy loss often seems silent.

**Tests.** `so_it_does_if_the_cities_are_far_apart` has those 24 layouts. `an_empty_intake_is_refilled_round_a_cut_link` cuts both links again.
