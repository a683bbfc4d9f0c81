# A Traffic Server reader who tired of waiting had no copy to fall back on

**Found by** a benchmark of outages.

**Seen.** Under serve-stale, some readers got the origin's error.

**Cause.** Traffic Server hides a copy while it is revalidated, and after about a second gives a waiting reader a miss.

**Fix.** If the hidden copy may stand in for a failure, that reader looks again and waits for the outcome.

**Cost.** Such a reader waits as long as the first, and does not ask the origin itself.

**Test.** `test_a_publishers_choice_holds_for_a_reader_who_gives_up_waiting_for_another`.

**Its twin.** A reader who found the copy, and then got no turn at the write lock within a second, got the error too. Traffic Server falls back only under that lock, and can repeat a lookup only after a miss.
The plugin now holds that reader at its second lookup until the other's fetch has an outcome, and makes it a hit if that has failed and the gate still allows it. After a success it asks the origin itself, one fetch later than before.
The test is `test_a_reader_who_loses_the_write_lock_…`.

The test used to hold the first fetch until the second reader had its reply, which no reader can have while the copy is hidden. It now holds it well past the point at which Traffic Server gives up.
