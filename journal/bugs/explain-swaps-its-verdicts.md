# `explain` swapped its two main verdicts

**Found by** a model tester of clients.

**Seen.** A page that was purged in two spellings and then fetched again was `not_purged`. After any purge of everything, a mistyped tag gave `fetched_after_purge`.

**Cause.** A near miss was compared with the covering purge, and never with the fetch. Other tags were dropped once anything had covered the page.

**Fix.** A near miss counts only if it is later than both. The reason then names the earlier cover too.

**Cost.** For a publisher that purges tags all the time, an old page from the origin is often `not_purged`, with the origin as the reason's second part.

**Test.** `a_near_miss_explains_a_copy_only_if_it_came_after_the_fetch`.
