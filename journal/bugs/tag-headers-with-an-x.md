# `X-TYPO3-Pid` and `X-Cache-Groups` were misread

**Found** by a model tester of the built-in edge. A purge of `pageId_7` said `done`, and the page with `X-TYPO3-Pid: 7` was still
a hit.

**Cause.** The test for a tag header ignored `X-`, and the choice of its syntax did not.

**Fix.** Both ignore it. The modules share that code.

**Cost.** None. Copies that Varnish or nginx stored earlier keep the misread tags until they are fetched again.

**Test.** In `crates/proxy`: `matching::a_tag_header_reads_the_same_with_an_x_before_its_name`.
