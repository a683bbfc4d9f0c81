# A stolen fingerprint key finds collisions between publishers

**Open. Found by** the project's own review of trust.

**How it shows.** With the key, a parallel search on six cores found two publishers' tags with one fingerprint in 3 s. It chose both tags, which takes about 2^32 hashes. To match one of a victim's N keys takes about 2^63 / N.

**Cause.** Every server has the key, and all publishers share one space of 63 bits.

**No fix was built.** Bits of the publisher's own, or a new key, would change every fingerprint in logs and caches. During an upgrade of one node at a time, each purge would have to travel in both forms.

**Test.** `known_issue_a_stolen_fingerprint_key_finds_collisions_between_publishers`.
