# The pace of witnesses, and who gives way

It replaces the choice of witnesses and their pace in [witnesses](witnesses.md).

**The problem.** That controller took a late sync for a full link, and only success raised its pace. Nothing told admission. So a sound intake answered 503 beside
[two slow disks](bugs/two-slow-disks-got-a-sound-intakes-purges-refused.md), [long after a fault](bugs/refusals-outlasted-their-fault.md), and for [long URLs](bugs/long-urls-got-a-light-publisher-refused.md).

## The design

Each of three questions has its own evidence.

| Question | Evidence | Where |
|---|---|---|
| Whose disk? | Each peer's own time to answer, late answers included. A failed write counts as the slowest | `witness/choice.rs` |
| How fast? | Three quarters of [the link's estimate](one-estimate-of-a-link.md), in bytes. Less only while long batches are being lost | `witness/sender.rs` |
| Who gives way? | How long the unsent pieces need, and each publisher's recent bytes | `admission/backlog.rs` |

The first witness is the quickest that has been seen. The second is the quickest that may be hoped for, since bad news fades by a second each second. So a disk that is well again is found, and no batch waits for the trial.

A retry reaches enough new peers that a minority cannot have them all. A witness answers in order, so a batch that it passes over was lost, and not late.
Long batches that are lost three times, or are unanswered after 0.9 s, show a narrow path. The pace is then one and a half times what gets through, and doubles three times a second once no retry is in flight. It is whole after 2 s, whether or not anything is sent.

A batch's time to fail runs from when the link can have sent it. Short batches go first, and the others by when they would have left on an idle link.

## Options for the pace

The load is `a_flood_of_large_records_on_a_thin_link_…`: 50 records of 100 kB a second for 20 s, on a link with room for about 160. It is simulated, one run each.
Each cell has the records that got through, of those admitted. The rest of those get 503. *Blind* means that the link's estimate shows nothing, as for a regional cable, or a link that is thin only outwards.

| Option | Blind | Measured | Two bad disks of five |
|---|---|---|---|
| 0.6.0: halve at each retry | 97 of 140 | 97 of 140 | Refuses |
| Only a share of the estimate | 0 of 1,000 | 121 of 121 | Not run |
| Slower only while a batch is in its third attempt | 47 of 261 | 121 of 121 | One retry |
| The same, and then doubling every 0.4 s | 57 of 214 | 121 of 121 | Not run |
| Slower from the second attempt, doubling every 0.3 s | 126 of 133 | 121 of 121 | Refuses |
| Slower from the third, and kept so by any retry | 150 of 177 | 121 of 121 | One retry |
| **Slower once batches are lost, and kept so by any retry** | 154 of 170 | 121 of 121 | One retry |

Counting attempts failed on real processes. On a starved machine, a stall passed for a narrow path, and 40,000 URLs a second got 429 with no fault. A thread that woke late also lost its turns of the pace, and now makes up 25 ms.
Counting only passed-over batches failed too, with 3 of 885 where there are no small requests to be answered. That is why age counts.
A split passed for a narrow path too, and the first retry after it then slowed everything. So a time with no peer in touch now ends the suspicion.

The rule that counted attempts was sensitive to its numbers. At 1.25 times what gets through it carried 80, 95 and 122, with a doubling every 0.25, 0.3 and 0.4 s.

On paper only: a window in place of a pace makes a first large record take several round trips. An answer before the sync would tell links from disks directly, but needs another thread, and 0.6.0 sends none.

## Admission

A rate in bytes would have to guess compression and retries, so admission goes by the backlog. Below 0.2 s it refuses nobody. At n times that, it refuses whoever has lately sent more than the heaviest publisher's bytes over n².
Under 16 KiB a second is never refused. On thin links, a second of frames that wait counts as those 0.2 s do. The refusal is a 429, before anything is purged or recorded.

## What is left

- On a blind path, 9% of the flood's admitted records still fail, where 31% did. With no small requests beside them, 181 of 240 get through, where 151 of 180 did. Of records of 1 MiB, 2 of 12 do, where 4 of 13 did.
- Light publishers share batches with heavy ones' small requests, and so share their 0.2 s of backlog.
- In the simulator, replies now wait for witnesses' disks, but records still take no room on links, and no MTU drops them. At first one did,
  since they skip the cutting into fragments, and two tests of small MTUs failed. No test shows witnesses at 576 bytes under load.
- A keeper still fetches 2 MiB at a time, and falls behind the peak across an ocean at 10% loss. The spool covers that, and is now handed over.
