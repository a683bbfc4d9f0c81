# Heavy loss changed places in a city

**Found by** a review of the tests. The case of 30% loss in `no_place_changes_when_the_whole_city_is_lossy_slow_or_jittery` had passed, and had been made an expected failure.

**Seen.** In 1 of 40 seeds, which was the test's own, a live member lost its place within 30 s.

**Cause.** At 30% loss each way, ten asks in a row fail about once in a thousand. A member that takes its head for lost asks only every 250 ms, so a few more losses make a second of silence. That chain is reckoned from the code, and was not traced.

**Fix.** A server measures the share of its asks that are lost in its city, as a feeder does for its link. A contact gets as many tries as chance fails once in a million times, from 10 to 30. Up to 13% loss each way that is 10, as before. No place then changed in 160 seeds.

**Cost.** At 30% loss, a dead server is found after 20 tries in place of 10. The share takes a few seconds to follow a change.

**Test.** That case, and `only_heavy_loss_earns_a_silent_node_more_tries`.
