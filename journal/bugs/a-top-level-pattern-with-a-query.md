# `/*?lang=de` emptied the host

**Found** by a model tester of clients. It got 200, though `/*.css` gets 400.

**Cause.** The query was cut off before the pattern was judged.

**Fix.** At the top level, a wildcard with a query that picks some pages gets 400.

**Cost.** None.

**Test.** `no_guess_empties_a_folder_or_a_host` in `crates/intake/tests/daemon/meaning.rs`.
