# A child's own `Surrogate-Capability` gave its shield's readers the template

**Found by** a model tester of clients and caches.

**Seen.** A Varnish child announced ESI in `vcl_recv`. After one read through it, a Varnish or nginx shield gave the raw template to its own readers and its other children.

**Cause.** For a child's request the shield left that header out of its key, and trusted the partition. That had only what a reader had sent.

**Fix.** Both modules add the header that they receive to the key, whoever sent it. They leave out the built-in edge's own value, so that it still shares the shield's copy.

**Cost.** One more copy at the shield for each value that children send.

**Test.** `test_a_template_for_a_child_that_assembles_it_reaches_no_other_reader`.
