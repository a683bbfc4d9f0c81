# An origin's headers could abort an edge, or take 1.4 GB of it

**Found** by a model tester of limits. Four 304s, each with 8,000 new header names, aborted the process. One `Vary` that named
`Cookie` 45,000 times took 1.4 GB.

**Cause.** Limits applied to each reply, and not to what was built from it.

**Fix.** A 304 that would take a copy past one reply's limits causes a whole fetch. A name in `Vary` counts once, and over 64 are
not stored.

**Cost.** None.

**Test.** In `crates/proxy`: `revalidation::the_headers_of_304s_do_not_add_up_beyond_those_of_one_reply` and
`variants::a_name_that_vary_repeats_counts_once_and_too_many_names_are_not_stored`.
