# A quick DNS failure gave 502 despite serve-stale

**Found by** a model tester of the fix for names that do not resolve.

**Seen.** With 30 connections to nginx, 3,807 of 32,185 reads got an error. So did a lone reader's fragment.

**Cause.** The module wrapped the lookup at the end of the event loop's turn, and the answer could be read earlier in that turn.

**Fix.** It wraps the lookup in a posted request, which nginx runs before it reads anything more. The same load then had no error in 19,864 reads.

**Cost.** About 1.5 kB for each such fetch.

**Test.** `test_it_stands_in_for_a_fragment_whose_lookup_fails_at_once`.

**Wrong at first.** The posted request had no pool, and the worker crashed. Valgrind showed where.
