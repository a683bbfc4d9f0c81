# With two million keys, checkpoints came a minute apart

**Found by** a model tester of caches.

**Seen.** `checkpoint_age_ms` reached 65 s, where the manual says 5 s.

**Cause.** The thread rested for 400 times the processor time of its last checkpoint.

**Fix.** It rests for nine times that. The budget of writes stays, and the manual now states it.

**Cost.** By the tester's figure, about 3% of a core with two million keys, and at most a tenth.

**Test.** `reading_a_full_index_of_the_default_size_delays_nothing`.
