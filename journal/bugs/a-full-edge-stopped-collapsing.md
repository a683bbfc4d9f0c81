# A full edge stopped collapsing readers of large pages

**Found by** a model tester of the edge's fixes. No release had it.

**How it showed.** At a full edge of 128 MiB, four new pages of 3.2 MB had 20 readers each. One cost the origin 20 requests.

**Cause.** [A body was admitted only into free memory](large-bodies-took-memory-that-was-not-there.md), and nothing evicted copies for it. Each reader of a reply that is not stored fetches alone.

**Fix.** A body is admitted by its publisher's share. Before its first byte is kept, it waits up to 0.5 s while copies give way. If they cannot, the one reply is passed to all of its readers. Reads of the disk wait in the same way.

**Cost.** At a full edge a large body begins some milliseconds later. One that finds no room says `stored` and is not, as a body of no stated length always could.

**Test.** `a_full_process_makes_room_for_a_body_…` in `crates/proxy/src/cache/fill.rs`. The tester's script now shows one request for each of 16 pages.
