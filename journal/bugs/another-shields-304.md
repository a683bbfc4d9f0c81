# One shield's 304 answered a soft purge that it never saw

**Found** by a model tester of shields. A copy carried a child's spelling of its URL, and was soft purged by it. A second shield,
whose copy lacked that key, said 304, and the child then got the old page.

**Cause.** A 304 renewed a copy for all of its keys, whoever sent it.

**Fix.** A shield's 304 counts only if its label has every key of the copy. Otherwise the whole page is fetched.

**Cost.** One whole fetch from the shield in that case.

**Test.** In `crates/proxy`: `tiers::a_shields_304_answers_no_purge_of_a_key_that_its_copy_lacks`.
