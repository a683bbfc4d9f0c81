# A shield went on serving a child's former backend

**Found by** a model tester of the manual's assumptions.

**How it showed.** After a site had moved in nginx's `upstream` and everything was purged, readers still got the former backend's pages.

**Cause.** The demand did not say which server the shield stood in for.

**Fix.** Each module puts its backend's names and addresses in the demand. The shield answers 409 unless the table's origin is among them, and the child then asks its own backend. An operator who knows that another address is the same site says so with `same_as`. A required argument alone would not have done, since whoever moves the backend can leave the argument as it was.

**Cost.** A child that reaches the origin by another name or address loses its shield until it has `same_as`.

**Test.** `test_a_shield_stands_in_for_another_backend_only_if_the_config_says_that_it_is_the_origin` in `tests/caches`, and `a_child_whose_backends_lack_the_origin_gets_no_copy`.
