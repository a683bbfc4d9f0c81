# Checking the quorum rules

The simulator draws faults by the second. The bugs that matter in saving and recovery need particular messages to be lost
around particular crashes, so they get a model. Its bounds and results are in `lab/model/README.md`.

## The real code, or a copy

Searching the real `Quorum` was ruled out on reading it: it keeps timestamps and whole reports, so no two states would be
equal. A copy can be searched, but may not be what runs. So there is both: a small copy for the search, and the real file
compiled beside it and compared at every step of every sampled run.

Three things made the copy searchable:

- A moment is the set of frames acknowledged by then. Nonces need no clock, and the invariant for confirmations is a subset test.
- Reports arrive at once or never, apart from a bounded number that linger. Reports are cumulative, and a receiver keeps the
  last one, so most of what delay does is there already. One lingering report costs about 50 times the states.
- "Every majority that could work together holds it" fails several steps before any confirmation is wrong, so most searches
  need no confirmations at all.

## What it showed

No violation within the stated assumption, in 49 million states and 200,000 sampled runs. The surprises:

- **Crash vectors do nothing for three intakes with one fault.** My first test of their removal found no bug, and I suspected
  the model. But there the recovering intake must ask the frame's owner, which syncs the frame with the fence. It takes five, or
  several faults.
- **"Fewer than half the disks at once" is the wrong assumption.** An answer from a recovering peer is kept for the whole
  recovery. So three of five disks, lost one after another, can each be asked just while empty. The assumption now counts over a
  recovery. This was found by reading, and is a test.
- **Sampling is shallow.** With equal odds for every frame, no run in 5,000 found the crash-vector bug on five intakes, which the
  search finds in 15 steps. After four rounds of biasing the odds, 14 in 100,000 do. So five intakes get a search as well, even though
  only one fault fits.

## What it could not show

These were found by reading the code, because the model has no time and stays within the assumption:

- A replaced machine that was still alive and its replacement could outbid each other for ever, because only a recovered
  process counted as holding the seat.
- With every disk lost and edges still running, epoch 1 was used again, and edges dropped new frames as duplicates.
- A recovering intake gave up frames as soon as one peer had discarded them, though others still had them.
- A corrupt disk counts as a lost one. If every disk of three has a little damage, each in another place, an owner can take
  its own hole for the unacknowledged tail before the others have mended theirs. The simulator then showed stale reads in
  4 seeds of 12. With the owner waiting until the others' copies of its stream stop growing, it showed none in 24.
