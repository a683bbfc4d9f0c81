# Serving stale, with true receipts

A publisher may choose an old page over an error, for at most `serve_stale_s` = N seconds after a soft purge or the end of a lease.
The cache's half is small. The hard half is that `done` must still mean that no read anywhere gets the old page, for an N of up to a day,
while all that receipts rested on lasted ten seconds and lived in memory.

## What a receipt must wait for

An ordinary `done` at time t says that each server has applied the purge, or that its lease had ended by t. So if every cache dates
a doubt no later than that, **everything is over at t + N**. That is the whole rule for a soft purge. A hard purge should not wait
unless a server is silent, so an intake must be able to prove that none is.

| Option | Hard purge, healthy network | After an intake's crash | Verdict |
|---|---|---|---|
| Wait N for every purge | N | N | True, but a retraction is then never confirmed within a request |
| The own bound's mechanism: the same lease, read against 10 s + N | At once | N, since its leaseholders are forgotten | A shorter bound can be read off a table that waits longer. A longer one needs a table for each N, and a day without prompt receipts after each crash |
| Believe the fleet's list of servers | At once | At once | Sightings may be lost and restarts forget, so it is no proof |
| **Origin leases** | Under a second | Under a second | Chosen. They are already a list of processes that a majority has on disk, with its rules model-checked |

So an unconfirmed cache falls back only while it has an origin lease, and agents now take one too. Theirs holds up no change of origin.
An intake *releases* a purge once it is done and each holder that it has noted has applied it, just as it releases a version.
A majority's release ends the wait. An intake that knows too little releases nothing, and the wait of N remains.

A dead holder is remembered for 80 minutes, and would delay each hard purge by N for all that time. So a cache also counts its
doubt from when its origin lease's renewal was overdue, and an intake ignores a holder that has not renewed for that long plus N.
N differs by publisher, so intakes exchange their figures for five values of it, and a publisher goes by the next higher.

## The cache's rules

Each was found by asking how a doubt could be dated later than the receipt assumes.

| Case | What would go wrong | Rule |
|---|---|---|
| A soft purge is kept away by a split, and arrives at the heal | A second N begins after `done` | A purge that comes while the lease may have lapsed counts from that lease's end |
| The setting is raised or turned on | A copy whose purge was done comes back | A value covers only doubts that begin after a confirmation asked for under it. This is the own bound's rule, and uses its code |
| It is raised during an outage | By the rule above alone, every fallback would end just then | Doubts that have begun keep the lower value |
| 60, 0, 30, and the edge skips the 0 | A receipt said `done` under 0 | They keep it only if no version came between |
| A reboot replays purges from the checkpoint, dated now | A second N | A new process has had no setting, so the second rule covers it |
| A frozen machine is confirmed again | Its old doubts look young | None from before a withdrawn confirmation counts |
| A sweep stands in for a purge that may be hard | `stale-while-revalidate` would serve it with a healthy origin | A swept copy is treated as unconfirmed |
| A shield falls back | The child stores it as fresh, or adds its own N | A shield gives a child the failure, and the child goes by its own copy |

The table notes each version that lowers the setting for a host, by a change of value or of owner. Until that version is released,
or has been done for the former N, the host's present publisher waits the former N.

## Clocks

An edge's clock may be a tenth slow, and an intake's a tenth fast, so the two waits differ by 11/9. A cache could count N and the
intake 1.22 N, which breaks the cap on a slow clock. Or 0.82 N and N, which takes a fifth from what the publisher asked for.
The cache counts 0.9 N, so the cap holds in true time, and the intake 1.1 N.
