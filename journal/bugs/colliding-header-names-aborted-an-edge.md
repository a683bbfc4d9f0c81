# Header names that collide could abort an edge

**Found** by reading the `http` crate, after an earlier fix had raised the doubt. A reply with 8,000 header names, of which 1,000
have nearly the same hash, panicked in the parser. A release build aborts on that.

**Cause.** `HeaderMap` doubles when names collide, and version 1.6.0 did so past its largest size.

**Fix.** Version 1.6.1 changes its hash there instead, and is now required.

**Cost.** None.

**Test.** `thousands_of_header_names_that_collide_are_read_without_a_panic` in `crates/proxy`.
