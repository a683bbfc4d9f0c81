# A host with two final dots took another publisher's site on every agent

**Found** by a model tester of the operator's tools. `publisher add shop --host news.example..` was accepted. Varnish and nginx
then ignored the purges of `news`, while its receipts said `done`. `--host ..` aborted every agent.

**Cause.** Parsing a host took off one dot, so parsing the result gave another host. The table checked the first for its owner,
and the agent used the second.

**Fix.** Such a host is refused everywhere. An agent passes over one that a table already holds.

**Cost.** A reader who sends such a `Host` gets 400 from the built-in edge.

**Test.** `a_parsed_host_reads_the_same_again` in `crates/keys/tests/keys.rs`.
