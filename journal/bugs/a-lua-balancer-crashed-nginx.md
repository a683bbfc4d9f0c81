# A Lua balancer crashed nginx

**Found by** a model tester of stock configs.

**Seen.** With `balancer.recreate_request()`, each miss killed its worker by a double free.

**Cause.** The module began a fetch each time that the request was made, and both cleanups freed the second.

**Fix.** A reader has one fetch, with its first date. Making the request again withholds the same validators.

**Cost.** None.

**Test.** `test_a_balancer_may_have_the_request_made_again`.
