# A stolen fingerprint key finds collisions between publishers

**Open. Found by** the project's own review of trust.

**How it shows.** With the key, a parallel search on six cores found two publishers' tags with one fingerprint in 3 s. It chose both tags, which takes about 2^32 hashes. To match one of a victim's N keys takes about 2^63 / N.

**Cause.** Every server has the key, and all publishers share one space of 63 bits.

**An attempt, not kept.** Each publisher got 20 bits of its own, from its ID's hash, which left 43 for the key. The known pair no longer collided, but the rest was worse. These are single runs, against a victim with 20 million tags.

| | 63 shared bits | 20 and 43 |
|---|---|---|
| Pairs of the victim's own tags that collide | 0 | 21 |
| Tries until a thief who chooses a publisher's ID hits one of the tags | None in 30 million | 24,000 IDs and 71,000 tags, in 0.3 s |

`fingerprints_never_change` failed too, so an old intake's purges would miss a new server's copies. Numbers that the table assigns would stop the thief, but not the accidents.
A mend needs longer fingerprints, which travel in both forms during an upgrade. That was not built, nor was a change of key.

**Test.** `known_issue_a_stolen_fingerprint_key_finds_collisions_between_publishers`.
