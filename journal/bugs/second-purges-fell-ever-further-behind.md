# Second purges fell ever further behind

**Found by** a model tester of the limits.

**Seen.** After a minute of over 100,000 keys a second with `again_after_s`, a second purge that was due after 5 s came after 45 s.

**Cause.** An intake sends 100,000 second purges a second at most, and admitted five times that.

**Fix.** It admits 80,000 such keys a second, in max-min fair shares, by a second instance of the rate limiter.

**Cost.** Beyond that, the heaviest publishers get 429.

**Test.** `no_more_keys_are_admitted_with_a_repeat_than_can_be_sent_again`.
