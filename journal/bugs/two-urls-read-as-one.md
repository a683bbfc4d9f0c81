# Two URLs on one line were purged as one

**Found** by a model tester of clients. A list with two URLs run together, or joined by a no-break space, exited 0 and purged neither.
`cat` makes such a line of two files if the first has no final line break.

**Cause.** Only ASCII separators were looked for.

**Fix.** Any kind of space, or a byte order mark, separates. A scheme that begins inside a word of the path gets 400. After a slash or
in a query it may be part of a real URL, so `larkspur purge` sends the whole and the parts. The intake does not add those readings: they would
put a full request of an image server's URLs over the limit.

**Cost.** One more scan of each URL, not measured. A second URL after a slash or in a query is still taken as part of the first by the
APIs, and by the command if it follows `=` or no other key has its host.

**Test.** `a_key_that_cannot_be_honoured_is_refused_with_the_way_to_write_it` in `crates/intake/tests/daemon/meaning.rs`, and
`keys_that_have_run_together_are_also_read_apart` in `crates/client/src/purge/glue.rs`.
