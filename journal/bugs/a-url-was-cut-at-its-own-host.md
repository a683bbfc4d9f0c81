# The command cut a URL at its own host's name

**Found** by a model tester of clients. `larkspur purge https://news.example/sites/news.example/files/a.jpg` got 403 with a token
for `/sites`. A URL that ended in `site:news.example/*` emptied the host.

**Cause.** The search for lines that have run together also cut a lone argument, and let a part be a pattern.

**Fix.** A lone argument is cut only in the middle of a word. A cut that would make a pattern is an error. Lists and several
arguments are still cut, since `a.example/x/` and `a.example/y` run together into just such a URL. There a scoped token
must write the inner host's dots as `%2E`.

**Cost.** None.

**Test.** `no_cut_is_made_at_a_relative_paths_first_word_or_in_a_lone_argument_and_none_makes_a_pattern` in `crates/client/src/purge/glue.rs`.
