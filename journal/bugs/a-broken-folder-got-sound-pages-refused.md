# A broken folder got sound pages refused

**Found by** a model tester of the built-in edge.

**How it showed.** While `/en/search/` answered 503, the edge refused most misses in `/en/articles/` for 15 to 20 s.

**Cause.** The throttle knew only the path's first segment, so both were of one kind.

**Fix.** While a section is in doubt, its next four folders, and then all the rest as one, divide it into kinds. At first only two did, and another tester showed the bug in `/api/v1/en/search/`.

**Cost.** An overloaded site can have more kinds, each of which is sent two requests a second at least. A broken folder below the fifth is not told apart if each of its pages has a folder of its own.

**Test.** `nor_does_a_folder_that_dies_within_the_one_section_of_a_site` in `crates/throttle/tests/healthy.rs`.
