# Two 404s after every disk was lost

**Seen.** Once, in the promises' phase `lose_every_disk`: two purges that were in flight at the wipe got 404, which failed `right-reply`. No record was kept.

**Likely cause,** from reading. A publisher that is acknowledged just before the wipe asks for its receipt after it. The intakes have begun a new network by then, to which
the ID does not belong, so 404 is right. The checker allowed no 404 at the time. Three hours later, f316cdd8 had it demand one in just that case. Nothing in the path of a purge itself answers 404 for a missing table.

**Tried.** The phase alone, once on 0.5.1 and twice with servers' copies, on a busy machine. `right-reply` passed all 992 replies, but none was a 404, so the case did not recur.
