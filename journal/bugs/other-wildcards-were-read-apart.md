# A prefix with another wildcard was still read apart

**Found** by model testers of clients and of the core. `larkspur purge 'news.example/sites/news.example/(.*)'` emptied the whole host. So did a `*` with a blank after it.

**Cause.** The command took a key for a prefix only if it ended in `*`. The intake trims keys, and knows six wildcards.

**Fix.** The command asks the intake's own code how it reads the key.

**Cost.** None.

**Test.** `a_prefix_is_never_read_apart` in `crates/client`.
