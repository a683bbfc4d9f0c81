# A narrow token read the reason of a wider purge

**Found** by a model tester of clients. A token for `/blog` asked about its own page, and read the reason of a purge of everything.

**Cause.** The reason was dropped only with a key, and keys that cover the page are kept. It was also kept if the keys outside
the scope lay past the first MiB.

**Fix.** `Purview::shown` alone says what a token sees of a purge. It keeps the reason only if every key is known to be within the scope.

**Cost.** A scoped token cannot read the reason of its own purge of over 1 MiB.

**Test.** `a_token_reads_a_reason_only_if_it_could_have_sent_the_whole_purge` in `crates/intake/tests/daemon/scopes.rs`.
