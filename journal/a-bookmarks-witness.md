# A network that has begun again

**Problem.** A test served 20 stale pages once, under load. It was no race in the gate. An agent resumed as soon as the new network had come as far as its landmark, and then
skipped that network's purges. Forty more purges before the agent's return reproduce it, and the documented restore leads there.

| Way | Verdict |
|---|---|
| Every new network founds a named era | Cleanest, and it would cover running edges too. Not built: it changes how every network starts |
| Check the link of the bookmark's last frame | Not built. The edge can be confirmed before the new network reaches that frame |
| **Keep the link of one frame of the landmark, and read that stream again from there** | One word. Frames up to the bookmark are read but not applied |

## What went wrong

- I took a frame that covers the witness for proof of another network. The pinned seed 605 showed that an edge can hold a landmark that no majority saved, and two caches were emptied.
  Now that counts only if the frame also covers the opening of the witness's epoch. So a new network that restarts before it reaches the witness goes unnoticed.
- Two networks' first frames were alike, and the test failed again when the witness was one. A stream's clock now starts at a random point.
- Leases were first held back until there was a finding. A witness that died with its intake would then keep an edge unconfirmed, so that went. If a peer is past the witness
  and the granting intake is not, old copies can be served until the next frame or grant.

[Branches](branches.md) replaced this trial with a check of every stream at every grant, which closes both gaps.
