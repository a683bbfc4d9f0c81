# `explain` missed copies and edges

**Found** by a model tester of the operator's tools.

**Seen.** It said `no_copy` for a hit whose reader sent `Host` with `:80`, `:443` or a final dot. And it exited 0 while it left out one of a city's two edges, which was cut off and still served readers.

**Cause.** The edge stores by `Host` as sent, while the intake asked for one tidy spelling. The intake asked the servers that it hears, and did not compare them with the census.

**Fix.** The edge looks under each spelling that is tidied to the one in the question. The intake warns of each city that has fewer servers in touch than in the census.

**Cost.** `explain` exits 1 until a dead server returns or is forgotten, unless it names an edge or another city.

**Tests.** `a_copy_is_found_however_its_reader_spelt_the_host` and `an_edge_that_is_out_of_touch_is_not_passed_over_in_silence`.
