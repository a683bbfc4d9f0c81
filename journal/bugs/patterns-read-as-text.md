# Path patterns were read as plain text

**Found** by a model tester of clients. `/(news)/.*` purged the prefix `/%28news%29`, `^/../news/` purged `/news`, and `^/news\b`
one URL. Each got 200.

**Cause.** A shortcut for clients that do not escape their paths skipped the parser. The speller turned wildcard dots, word
boundaries and brackets of separators into the letters that tags need.

**Fix.** The shortcut only adds a reading: if the text parses as a pattern, that is spelled out too, or refused. The speller keeps
those three apart, and a path takes only a dot that begins a name.

**Cost.** An unescaped path that is also a pattern which cannot be spelled out, such as `/a+b/.*`, now gets 400.

**Test.** `every_path_that_a_pattern_matches_is_purged_unless_it_is_refused` in `crates/intake/src/meaning/pattern.rs` checks
generated patterns against the `regex` crate.
