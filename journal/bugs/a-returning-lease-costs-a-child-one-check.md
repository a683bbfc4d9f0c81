# A returning lease costs a child one check

**Seen.** `test_an_unconfirmed_child_takes_the_shields_copy_whole` counted two origin requests on a busy machine, in 2 of 36 runs. The second was conditional, and the shield counted it as `expired`.

**Wrong guess.** That the starved shield had lost its lease, or fallen behind.

**Cause.** The test's clean-up resumes the agent and reads until it gets a hit. If the lease returns between a lookup and its fetch, the fetch finds nothing wrong with the old copy.
It takes the copy for expired, and so demands one that the origin has vouched for since. With a pause in `vcl_miss`, that happened in 3 of 3 tries, and in none of 3 where the lease stayed away.

**Left as it is.** It errs towards the origin, by one 304 for each fetch that begins in that moment. To avoid it, each module would have to carry its lookup's verdict to the fetch.

**The test was wrong** to count its clean-up. It now counts while the child is unconfirmed, and allows only a conditional request after that.
