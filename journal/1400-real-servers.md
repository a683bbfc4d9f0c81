# The large world on 1,400 real servers

## The question

`bench large --servers 40` on 32 cores has [up to three misses, and loses no lease](a-crowded-catch-up.md). But it has about a dozen sites, and an intake that feeds them all directly.
The simulator's 330 sites fill slow feeders and, after a cut, an intake's thread, at prices that predate the speed work. One machine cannot run them for real. So:

1. Do 1,400 real servers at 330 sites keep up with 500,000 purges a second, or do they still collapse?
2. What do intakes and feeders really take there, and on which machines do servers miss?

At that rate a feeder took up to 30% of a core and a leaf 7 to 14%. So 600 feeders and 800 others need about 300 cores, and their 11 GB a second about 100 more.
To be half busy that is 100 machines of eight cores, and one more for each intake and for the timekeeper.
