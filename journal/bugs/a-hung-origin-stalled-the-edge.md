# One publisher's hung origin stopped an edge from serving the others

**Found** by a model tester of limits. Its readers took every connection. With 4,096 open files, its fetches took every
descriptor.

**Cause.** A reader who joined a fetch took nothing from its publisher's share, and never gave way. Fetches were not held to their
half of the descriptors.

**Fix.** Whoever waits for an origin, or for a body that is arriving, holds a place in a pool that is shared out by publisher.
Descriptors are divided where memory is. The warning of a failed `accept` comes every 10 s at most.

**A wrong turn.** At first a reader kept its place until it had taken the whole body. A model tester of the fix found that slow
readers of a finished download then had every miss refused. `requests::readers_wait_for_an_origin_only_until_their_body_has_arrived`
shows that.

**Cost.** Beyond half of the readers' memory or files, one publisher's further misses get 503.

**Test.** In `crates/proxy`: `requests::the_readers_of_a_hung_origin_take_only_their_publishers_share_of_connections` and
`shares::tests::connections_leave_descriptors_for_everything_else`.
