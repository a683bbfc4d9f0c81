# A shared copy was held only to the bound of the publisher that filled it

**Found by** a model tester of Varnish and nginx.

**How it showed.** With the agent dead, a publisher with a bound of 2 s saw its old page for 5 s after `done`.

**Cause.** The check read the bounds of the stamp's hosts, though it lets in readers of others.

**Fix.** It reads the bounds of the reader's hosts too.

**Cost.** None while the confirmation is new enough for any bound.

**Test.** `a_copy_that_publishers_share_is_held_to_the_bound_of_each_reader` in `crates/shm/tests/shared`.
