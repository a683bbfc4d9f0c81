# Tags that VCL removed above the include were lost

**Found by** a model tester of Varnish and nginx.

**How it showed.** A purge of the tag was `done`, and the old page stayed.

**Cause.** The module read the headers as VCL had left them.

**Fix.** It also reads them as they were received, from Varnish's buffer. Checking the order of subroutines at load would have needed a parser of VCL.

**Cost.** A third pass over a reply's headers.

**Test.** `test_a_tag_that_is_removed_above_the_include_still_purges` in `tests/caches/test_varnish.py`.
