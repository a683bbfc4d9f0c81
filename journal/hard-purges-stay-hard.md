# Hard purges stay hard

A hard purge must remove a page even if the origin keeps its `ETag`. Two things turned one into a soft purge, and so left the old page for good.

## A sweep was soft

A sweep stands in for purges that the intakes may have lost. It had each copy revalidated, and a 304 kept the body. Three expected failures showed it.

Two mechanisms narrowed the gap. An intake that returned [sent its passed-over purges again](bugs/a-passed-over-purge-was-forgotten.md), and a server that swept by itself
[read a whole stream again](bugs/a-sweep-skipped-a-forks-hard-purge.md). Neither helps if no disk has the purge.

| Option | Outcome |
|---|---|
| Keep the copy, but send no validator for it | Weighed. A swept copy has no grace either, so it could never be served again. It would only hold memory, and each cache's paths for 304s and shields would need the rule |
| Have the agent empty the cache at each sweep | Weighed. That also drops what was fetched between hearing of the sweep and applying it, which is long in a catch-up |
| **The gate finds every earlier body dead** | Chosen. It is one comparison in `Tables::judge`, which every cache and shield already asks. A 304 in flight renews no dead body |

The sweep's bytes are unchanged, so old logs and checkpoints hold the same sweeps, and those now drop bodies too. That also covers a list of passed-over purges which 0.5.1 leaves unsent.

Both mechanisms are deleted. A server's own sweep now equalled an emptied cache, so it takes the last resort. It still reads again from its landmark if the doubt lies after that, since no sweep covers that case.

**Cost.** After a sweep, each server downloads every copy that is read, and a loss of disks brings up to four more sweeps. The requests are as many as before, and an unconfirmed server already downloads every read.
It happens at any power cut after which an intake is missing for 3 s. `kept` now excepts sweeps. The bytes were not measured.

### Needless sweeps

They cost more now, so two were mended.

- **[A slow disk](bugs/a-slow-disk-passed-for-a-stuck-one.md).** Waiting 10 s for every peer that is heard was tried a second time, and again broke the 7 s beside a stuck disk.
- **Seed 12100167 of `chaos`.** The only intake vouched for frames that its slow disk had not synced, and lost them in a power cut. An agent had put them in its landmark, and so found itself ahead after a restart.
  Each vouch now says how many of its positions are unsaved, which is a byte or two a stream. A server keeps its candidate for a landmark until all of it is saved. Sending the saved frame's link would have spared that wait, at far more bytes.
  That alone did not pass the seed. The next epoch's opening was saved, and its position lies above the lost frames. So a candidate is dropped once a later epoch is saved.

The later landmark showed a slow path. After a fork, a server read again from its landmark, and waited 12 s for a frame of which the logs gave only the other branch's.
But it had held a different frame in that very place, and only intakes can sign one. It now takes that for a fork at once.

A server whose clock stands still remains unable to store anything after a sweep, as after any purge of the page. No fetch can be dated later on such a clock.

## Wall clocks dated a late purge

A late purge drops only the bodies from before its own time, by the stream's clock. When all intakes restart, their wall clocks carry that clock over the gap.
In seed 9500589 they had been set 49,725 s ahead, and a purge dropped nothing from the last 13 hours.

A server's reading from before the purge was meant to cap that. But this reading was taken after the frame was sealed and before it was saved, and so did not count.

| Option | Outcome |
|---|---|
| Let that reading count in hindsight | It passes the seed. Wall clocks that lose and then gain still soften a purge by 19.7 s, and a slow ask before a step by 0.75 s |
| Never date a purge by clocks | Every split would drop the copies fetched in it, which `no-over-purge` forbids |
| Date no frame of an ended epoch | It closes all three. But if the purge's own intake stays down, no epoch ends, and the other intakes' wall clocks still date it |
| **The same, and while a silent stream's clock comes from a disk** | Chosen. Intakes already told each other whether an estimate rests on a disk, and now tell servers too, in one byte |

The rule covers frames that no grant has named. It replaces the special case for a new process, which still dates nothing of a silent stream until it has had one reading.

**Cost.** If a purge's intake restarts while the purge is kept away, the copies of that page which were fetched meanwhile are dropped, not checked. The lab and the outside checker allow that for that intake's hard purges alone.
The lab also allows it if that intake is still down and every other has restarted.

**What stays.** A clock whose rate errs, where no reading shows it. The server hears just what it would if the purge had come earlier.

## Two leads

**A child that asked a former origin after a fork.** It was staged with three real intakes, a shield, its child and a plain edge. A change of origin was lost with an old disk, and the missing intake was given up.
The child was cut off from the intakes, and did get the former origin's page through its shield. So did the plain edge: the intakes' table named that origin again. They said `CHANGES LOST`, and no receipt was `done`.
With the shield cut off in its place, the child followed the intakes and not the shield, because versions leap. So it is the lost change, and no fault of shields.

**A purge that was never applied in a jittery burst.** Three bursts ran on 16 real servers, with 10% loss and 20 ms of jitter on every link, on a machine that was 79 to 100% busy.
Each of their 457,000 acknowledged purges reached every server, the slowest after 9 s. So it did not recur, and its cause stays unknown.
The two runs that starved most had 1 and 3 bystanders revalidated without cause, which was not traced.
