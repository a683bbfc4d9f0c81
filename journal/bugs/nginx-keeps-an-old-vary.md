# nginx ignored a 304's new `Vary`

**Found by** a model tester of clients.

**Seen.** A page gained `Vary: Cookie` and was purged softly. A guest's 304 renewed the copy, and members got the guests' price as a hit.

**Cause.** `Vary` is among the headers that a renewal cannot change, since it is part of the file's name, and nothing compared it.

**Fix.** A 304 with another `Vary` serves its own reader and deletes the copy. That costs one fetch.

**Test.** `test_a_304_with_a_new_vary_ends_the_copy`, for all four of nginx's caches.
