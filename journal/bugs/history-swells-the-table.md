# Changes to a large publisher swelled the table until it could not be copied

**Found by** model testers of the core and of limits.

**Seen.** A table of 875 KiB took 818 MiB after 960 changes, and an empty intake never finished copying it. Nothing checked the limit of 256 MiB either.

**Cause.** The history kept each former record whole, and was bounded only by count.

**Fix.** It keeps patches, up to 24 MiB. A bound in bytes alone would have left such a publisher 50 changes of history. A change that would take the table past its limit is refused. An intake that loads a swollen snapshot writes a new one at once: 126 MB from 0.3.0 became 1.8 MB.

**Cost.** A snapshot's history has a new form. Older ones are converted as they are read, and 0.3.0 reads a new one as having no history.

**Test.** The tests in `crates/publishers/tests/table/limits.rs`, one of them on a snapshot that 0.3.0 wrote.
