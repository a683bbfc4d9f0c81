# The stale copy was not served while a chunked page arrived

**Found by** a model tester of shields.

**Seen.** Under `stale-while-revalidate`, one of 500 reads got the stale copy. The rest waited for seconds, and the origin got 201 requests.

**Cause.** The new head displaced the old copy, and readers saw only the copy that awaited its trailers.

**Fix.** `Resource::select_ready` gives the displaced copy meanwhile, for both kinds of stale reply. It stops once a purge names the new one, since the old may lack that tag.

A model tester of that fix got the stale copy again while a third version arrived, since the store handed it on past the purged one. It no longer does.

**Left.** This mends the built-in edge. The tester saw Varnish and Traffic Server do the same.

**Test.** `the_stale_copy_is_served_while_its_successor_arrives_unless_a_purge_names_that`.
