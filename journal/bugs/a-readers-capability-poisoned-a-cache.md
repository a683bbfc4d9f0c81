# One reader's `Surrogate-Capability` gave all the template

**Found by** a model tester of the fix by which a built-in shield passes that header on.

**Seen.** One reader of an nginx or Varnish child announced ESI. The origin sent the template with no `Vary`, and the child gave it to every later reader.

**Cause.** Both caches pass a reader's header on, and neither has it in its key. With no shield they have always done so.

**Fix.** The modules add a reader's header to the key, and so to the demand's partition. Dropping it would have broken a CDN in front that does assemble.

**Cost.** One copy for each value that readers send.

**Tests.** `test_a_page_for_a_reader_that_assembles_it_goes_to_no_other`, on both caches, and `test_a_shield_keeps_apart_the_page_for_a_reader_that_assembles_it`.
