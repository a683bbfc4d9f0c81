# Unsigned chunks overflowed the quarantine

**Found by** a model tester of the core, in two forms. Signed frames caused both.

**How it showed.** A server that was upgraded before the intakes, and had missed 6 million purges, was unconfirmed after 70 s. An upgraded city that had missed 12 million, and reached the intakes only through a city on 0.5.0, was unconfirmed after 120 s.

**Cause.** Release 0.5.0 signs no chunk, so each waited in the 4 MiB quarantine for the one after it. But readers shuffle their chunks, and each was pushed out before its successor came. The server then turned to the logs, which were old or out of reach.

**Fix.** Once 2 MiB of such chunks have come, the chunk worker sets each aside, and does not ask for it again while it waits. It keeps 4 MiB of them whole, and of the rest two hashes each: that of the last frame, and the one to which that leads back. The links are followed through those. A chunk that they have reached is known to be true, and applies as soon as it is fetched again.

**Other ways.** A larger quarantine cannot hold 100 MB within the limit of memory. A first fix had a wary edge take only the ten newest chunks from its peers, and the city then took 14 s. That left out the logs. It stays, since it spares second fetches.

Setting every unsigned chunk aside, from the first on, failed `a_whole_city_on_a_link_that_the_push_half_fills_…`. The likely cause is that a server stops offering its history below a chunk that waits.

**Cost.** An unsigned backlog may be fetched twice. The worker holds up to about 5 MiB more.

**Tests.** `an_edge_catches_up_though_not_even_the_logs_sign_their_chunks`, `an_edge_that_reaches_no_log_reads_a_long_backlog_…`, and the model in `lab/model/src/signatures.rs`.

Two earlier forms of the second test cut off one server of a city, and not the city. It then stalled with the first fix too. As a feeder it did not get its fellow to fetch for it, and as one of three it read nothing. Neither was traced further.

**Later.** The outlines [were taken out](../repair-under-load.md#unsigned-chunks) with support for 0.5.0's nodes, and so was the first test.
