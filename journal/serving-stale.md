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
| A sweep stands in for a purge that may be hard | Intakes release the purge, since every holder's progress has passed it | A swept copy has no fallback. At first it had one on errors, which [a review](review-of-tests-for-0.5.0.md#from-0f6cc485-on) showed to outlast `done` |
| A shield falls back | The child stores it as fresh, or adds its own N | A shield gives a child the failure, and the child goes by its own copy |

The table notes each version that lowers the setting for a host, by a change of value or of owner. Until that version is released,
or has been done for the former N, the host's present publisher waits the former N.

## Clocks

An edge's clock may be a tenth slow, and an intake's a tenth fast, so the two waits differ by 11/9. A cache could count N and the
intake 1.22 N, which breaks the cap on a slow clock. Or 0.82 N and N, which takes a fifth from what the publisher asked for.
The cache counts 0.9 N, so the cap holds in true time, and the intake 1.1 N.

## Whether a purge was soft

A receipt is asked for by ID, at any intake. The first plan put softness under the ID's MAC. But the history makes IDs afresh from its
records, so it would have listed earlier releases' soft purges under IDs that nobody was given. A receipt already fetches the purge's
record, so it goes by that, and takes the longer wait if the record is out of reach.

## Two soft purges

The gate kept each key's last two soft dates, so after two a copy counted from its last fetch. That is safe, and at first looked harmless.
It is not: a page that was cached an hour ago and purged twice, as many a CMS does, had no fallback at all, and a late purge counted as two.

| Option | Why not |
|---|---|
| A third date in each slot | A fifth more index, and three purges still lose |
| Merge purges that are under 10 s apart | A page that is purged, fetched and purged again loses up to 10 s |
| **Merge until a copy with that key is stamped** | Chosen. No copy lies inside such a run, so its start can be coarse, and it fits the word that was there |

A copy still counts from its last fetch if another page under the same tag was fetched between two soft purges of that tag.

An attempt kept the run before the last too, in two more words of each slot. The expected failure passed, and no doubt was dated late. But with three such purges the grace ended at 92 s in place of 109 s, as before.
Each further run would take more words, and these two already add about a third to the index and change the layout that a running module reads. It was undone.

## What was checked

The model (`lab/model/src/graces.rs`) passed at its first run, with 13.9 million states, and fails without any one of eight rules.
The rules came from the table above and not from the model. The model restates them, and leaves out own bounds, sweeps and clocks.

Receipts on six real nginx edges, with N = 10, on a busy machine:

| Purge | Done after |
|---|---|
| Hard, 15 in turn | 0.39 to 0.73 s |
| Soft, one | 11.7 s |
| Hard, with an edge cut off and a bound of 2 s, one | 13.0 s |

A rise waits for the next lease, so a soft purge just after the command might have had no grace. In 20 tries each had one.

## Outages, on every cache

`larkspur outage EVENT --cache CACHE --shield lima-0 --servers 4 --reads 1000 --capacity 166 --pages 7000`, with and without `--serve-stale-s 300`.
That is a third of the default load. The shield is in the children's city, so `cut-off` cuts it off too. Each is one run of a dev build,
on 32 cores at load averages of 60 to 230. A cell has what the origin was offered over what it served, and readers' errors.

| Cache | `purge-all` | `soft-purge-all` | With the setting | `cut-off` | With the setting |
|---|---|---|---|---|---|
| Built-in | 1.21, 11.4% | 1.23, 11.5% | 1.22, none | **1.65**, 51.5% | 1.24, none |
| Varnish | 1.22, 11.5% | 1.22, 9.8% | 1.20, none | 1.23, 49.5% | 1.23, none |
| nginx | 1.22, 10.6% | 1.21, 10.6% | 1.22, none | 1.23, 49.1% | 1.22, none |
| Traffic Server | 1.22, 10.3% | 1.23, 11.1% | 1.21, none | 1.24, 54.5% | 1.28, **1.6%** |

- The other publisher had no error in any run. 99% of errors came within 1.2 s, except on a cut-off Traffic Server, where that took 3.4 and 3.8 s.
- Traffic Server hides a copy while it is revalidated, and a reader who gives up waiting for it has none to fall back on. Its errors under the setting took 2.7 s and more, which fits that. A later build had 1.2%, after 2.5 s.
- The 1.65 came at the highest load, 231, and the origin served only 143 of its 166 a second.
- With `no-majority --origin silent` and the setting, no reader got an error. The p99 was 1.5 s on Varnish, 3.8 s on nginx and 1.0 s on Traffic Server.

At the default load, with five children, `cut-off` gave:

| Cache | Without the setting | With it |
|---|---|---|
| nginx | 1.21, 45.3% | 1.22, none |
| Varnish, each run | 4.96, 48.8%; 4.46, 57.9%; 1.21, 45.2% | 2.90, 15.2%; 1.48, none |

In Varnish's three bad runs even the other publisher's reads took 7 to 20 s, and requests reached the origin in bursts, with whole seconds of nearly none.
The good run without the setting was profiled: each Varnish took 0.4 of a core and about 460 threads, and no function of the module took over 1% of that.
So the likely cause is that thousands of threads lost their processors to other work. That is not proven, and needs a quiet machine.

## Varnish at the default load, on a quiet machine

`larkspur outage cut-off --cache varnish --servers 6 --shield lima-0`, at 29644f18 in a release build, offered the origin 1.21 times what it served in each of three runs, without the setting.
44% of reads got an error, and another publisher none. So the figures near 5 above probably came from a starved machine.
