# A stopped grantor set its edges' estimates back

**Seen.** After routes changed, the pinned seed 721238 failed `no-over-purge` twice. Copies fetched 2 to 2.4 s after their purges were dropped. No read was stale.

**Cause.** A trace of every frame that Sydney's edge accepted showed its estimates of the far streams 3.6 s behind. Its intake's clock had stopped just before a split. By that clock it had only just heard the other intakes,
so it granted old readings as new, and the edge followed them. At the heal, frames over 3 s old came just before the first true grant, and passed for prompt.
The earlier mends in [two dates](../two-dates.md) had left that race open, and any change of timing could lose it.

**Fix.** The newest frames come first, and their stamps lie in the estimate's future. An edge that has had no reading for 2 s then leaves that stream's frames until its next grant.
A stamp is not proven, so it only delays frames, and never moves a date.

**Failed attempts.** The edge ignored a repeated reading from a grantor whose own stream was losing time, and then also after that clock ran again. The second passed the seed, but the trace showed the estimates as far behind as before.
Grants in a split are few, and a single one from such a grantor looks just like a leap of the edge's own clock, which must be followed.

**What is left.** If a stream's very first frame after the heal is as old as the error, within 250 ms, it still passes for prompt. That costs refetches only.

**Test.** `after_a_stamp_from_the_future_no_frame_passes_for_prompt_until_the_next_reading`.

**Two later attempts** on what is left both failed. Holding back every pulled frame until the next reading changed nothing, since the frame that passes for prompt comes by push.
Holding back pushed frames too made the expected failure pass, and broke `a_server_with_a_true_clock_takes_prompt_purges_without_any_grant`. That would trade needless fetches for old pages.
