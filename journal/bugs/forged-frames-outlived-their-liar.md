# Forged frames outlived their liar

**Found by** tracing a false alarm in `sim liars-in-chaos --seed 124`.

**How it showed.** Edges applied a liar's frames again every minute, and intakes kept pulling and refusing them. Nothing more was needed from the liar, so a revocation did not end it.
In the test, six edges applied 20 forged frames three times each in 150 s, and the intakes refused 26,560.

**Cause.** No vouch ever reaches a frame far ahead, so an edge forgets it a minute after it came. But it offered the frame until then, and no two edges forget at the same moment. The first got it back from the second.
As an epidemic, it was infectious for as long as it gave immunity.

| Option | Verdict |
|---|---|
| Remember forgotten frames, and refuse them | A liar can send more than any edge remembers |
| Offer only proven frames | Every repair would wait for a vouch, and none would cross a region that is cut off |
| Offer none for a while after forgetting one | Each edge gets it twice, and new edges keep it alive |
| **Stop handing it out after 10 s, and keep it for the minute** | Chosen. It needs one flag for each stream |

**Fix.** While an edge's last frame is 10 s old and still beyond the vouches, its digests show only proven frames. Nor does it give the others to a probe, which needs no digest.

**One forged chunk passed for a fork,** in the same code. A rival in a chunk counted for as long as the true frame stayed away. It now counts only once another has come over 3 s later, as from a log of another branch it will.
Letting it lapse after 3 s came first, but [had already lost](lies-passed-for-a-fork.md): an edge with slow chunks would never leave a real fork.

**Tests.** `forged_frames_die_out_once_their_liar_is_silent`, in `crates/protocol/tests/scripted`, and `one_forged_chunk_passes_for_no_fork_…`.
