# Tags in a trailer were lost

**Found by** a model tester of clients. nginx, and a shield's Varnish child, stored a page that announced `Trailer: Surrogate-Key`, and no purge of those tags reached it.

**Cause.** The modules ignored `Trailer`, and a shield passed it only to built-in children.

**Fix.** No module stores a reply whose `Trailer` names tags or caching rules, and a shield tells every child.

**Cost.** Such pages are fetched for each reader, as on the built-in edge.

**What is left.** nginx drops a trailer inside its parser, so a module cannot see one that was not announced. It is a known issue.

**Test.** `test_a_page_whose_tags_are_to_come_in_a_trailer_is_not_stored`, and `…_is_not_kept` for children.
