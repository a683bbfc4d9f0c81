# A small step of the clock ended a whole origin lease

**Found by** a model tester of the manual's assumptions.

**Seen.** A cut-off edge answered 503 once its real-time clock was set 3 s forward.

**Cause.** Every sign of a freeze voided the lease, although a step or a leap shows its size.

**Fix.** That size is taken off the lease. The hypervisor's marker still voids it. The HTTP threads and the protocol each watch for signs, so a step can count more than once.

**Cost.** A long freeze that shows only as a small, unrelated step is no longer caught.

**Tests.** `a_step_of_the_clock_takes_only_its_size_…`.
