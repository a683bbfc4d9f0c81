# A demand names its frames

**Problem.** A child demanded positions, and a shield counted every frame that had come. A liar that gave the shield a false frame made it meet the demand without the purge.
The child then kept the old page for good. A lying relay may cause only delay and fetches.

| Option | Verdict |
|---|---|
| The shield waits for the proof | About 0.4 s for every fetch, by calculation |
| The child applies each frame again once it is proven | It cannot know when the shield has the proof, and every purge would cost a second fetch |
| The demand has the child's claim alone | Frames above a gap are outside the claim, so loss would break `no-going-back` or shut the shield |
| **The demand has the last link of each unbroken run** | Chosen. Usually that is one for each stream |

The shield keeps the links of its last 1,024 frames that chain to a proven one. It meets a run if it has that link, has the position proven, or holds the same run above a gap.

**Wrong guesses.** I first cut links to 64 bits, and kept the hash of the spans above a gap. But a liar can feed both sides, so it needs only a collision between two false frames: 2^32 tries.
Links are now whole, and runs are compared one by one. The run that goes on from the proven prefix must also name the proven frame, or a false frame that both hold hides a true one.

**Evidence.** A property test gives a child and a shield true frames, false ones and vouches at random. It fails under the old rule, and when links are not compared. It missed the last guess, which has its own test.
No real liar has been run against real caches.

**Cost.** With the built-in edge, 12 children read 1,000 pages under 40,000 purges a second and 10% loss. That cost the origin 1,000 requests, as before, at a median of 44 ms against about 40. One run, on a busy machine.
The gate's file grows by 230 KiB, and a demand by 16 bytes for each stream.
