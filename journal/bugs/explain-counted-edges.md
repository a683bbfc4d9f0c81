# `explain` counted edges, and did not name them

**Found by** a model tester of the latest fixes.

**Seen.** An edge was cut off and another joined its city. `explain` left the first out and exited 0, while it answered readers.
After a clean stop of an edge it exited 1 until `larkspur forget`.

**Cause.** It compared the edges that it hears with the census, which is the most that a city has had at once.

**Fix.** It asks the register, which has each server by name and knows of goodbyes. The census adds only servers that the register has never heard.

**Cost.** An edge that died and was replaced under another name makes `explain` exit 1 until `larkspur forget`. Nothing tells it from one that is cut off.

**Tests.** `explain_owns_up_to_a_silent_edge_though_another_has_joined_its_city` and `explain_does_not_miss_an_edge_that_has_said_goodbye`.
