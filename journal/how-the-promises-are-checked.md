# How the promises are checked

These are the phases, allowances and omissions of [`tests/promises`](../tests/promises/README.md), as they stood at 50856c7e.
Files are named relative to that folder.

## Safety

The origin raises a page's version before its purge is sent, and numbers every reply. All clients and the origin share one
clock. A read starts just before its first byte is written, and an acknowledgement counts from when the publisher has it.

| Promise | Check | How |
|---|---|---|
| An acknowledged purge survives the loss of every intake's power and of three disks | `saved` | Three cities are cut off while purges are acknowledged. Then every other process is killed, and three disks are wiped or rolled back, so those cities can learn only from the other disks. |
| A cut-off intake acknowledges nothing | `cut-off-intake-refuses` | Every request that began and ended while the faults left it no path to a majority |
| An empty disk does not make a majority | `cut-off-intake-refuses` | All seven stop, and for 30 s only four are back, of which one is wiped and two more are damaged. No copy may be lost when the rest return. |
| An acknowledged purge is never lost | `never-lost` | Pages are warmed everywhere, purged once, and read on every edge after each phase. Some are not read before that. The check waits 10 s, where the promise allows 30. |
| No read over 10 s after an acknowledgement gets the old version | `bounded-staleness` | Every read. Some are sent at exactly 10 s, also into the queues of paused edges. |
| No read after a receipt says `done` gets the old version, on new servers too | `receipt` | Every read. Receipts come from `?wait=applied`, and from waiting and polling at other intakes. |
| A server that cannot be sure never serves from cache, joins an older fetch or falls back on a copy | `unsure-never-serves` | After 10 s without a path to a majority, a 200 must come from an origin request made after the read began, unless the read waited until the heal. For an edge that wakes in a split, the 10 s are its city's. The origin offers `stale-if-error`, and goes down meanwhile. |
| A server that has applied a purge never goes back | `no-going-back` | Once an edge has called a copy purged, no later read there gets an older version, of that page or of another under the same key. At a child, that is the version of the earliest purge that can have removed the copy, since its shield need not have a later change. One does not count if the copy was a hit after its receipt, its bound, or a read that showed it. Slow fetches are overtaken on purpose. |
| A purge spares unmatched and newer copies, however late it comes | `no-over-purge` | Each refetch on a confirmed edge needs a matching purge that ended at most 0.5 s before the copy was fetched, or 1.5 s if it may have come by catch-up. One that got no reply has 4 s more. A copy fetched while a purge was kept away may be revalidated once, or dropped once if that purge's intake restarted meanwhile. Each intake's sweep may drop a page once, after a power cut, or after a restart in `mixed` that may have found no majority of working peers. Stalls of the machine, pauses, delays, a thin link while it can hold the purge, a [bad clock](#what-a-bad-clock-excuses) and an outage of all intakes add to that. A fallback on the held copy is excused only if a fault or a stall may have left the edge unconfirmed as the read began. Bystanders nearly match by path, case, tag or publisher. |
| A 304 does not undo a hard purge | `hard-purge-drops-body` | After 10 s, every hit has a body that was fetched after the purge was sent. So `no-over-purge` dates a copy by its body for a hard purge, and by its last 304 for a soft one or a revalidation. |
| A request is refused whole, and touches only its own publisher | `no-over-purge`, `right-reply` | Bad requests name a bystander beside a malformed or foreign URL. |
| An edge serves the right object, and `Cache-Status` is true | `right-page` | Each body and each claim of a hit is compared with the origin's log. A child's hit with `detail=after-error` may have left a fetch behind at its shield. Until 5 s after the origin was down, a `stale-if-error` copy needs no fetch. |
| Any intake knows any ID, and `done` leaves nothing pending | `right-reply` | Every receipt |
| A node with an old or empty disk catches up before it votes or answers | `saved`, `never-lost`, `receipt` | By its effects: one or three intakes are wiped, rolled back, corrupted or replaced, also during splits. |
| After every disk is lost, restarting the edges restores the promises | All | The last phase rolls all seven back, and then wipes them. |
| URLs, tags, prefixes, hosts and whole publishers match as documented, hard or soft, alone or in batches; a 304 keeps the tags | All | The checker works out the matches itself, from each request. |
| Purges survive bad clocks, and no node's clock harms another edge | All | Edges, heads and intakes are slewed by 83,333 ppm, run at 31 times or a tenth of the speed, stop, and freeze with their process. So too during splits, and after every intake has restarted in one. Wall clocks step by an hour and a day. |
| No two clocks leave an old copy either | All | In one split, edges' and intakes' clocks are slewed both ways, race, stop and freeze, and an intake restarts with its date an hour off. Some pages are read every 2 s across the heal, which shows a second check. |
| Paths that drop large packets carry everything | All | Four continents get MTUs from 576 to 1,340 bytes, under 8,000 keys a second. |
| A lost segment is damage | All | While three cities are cut off, every other process dies. The older, the newest or all segments vanish from three logs, and no copy may be lost. Then they vanish from all seven, and only those cities may empty their caches. |
| A 200 purges what was plainly meant | `a-200-purges`, `right-reply` | `dialects.py` has 60 wordings, for every API and the command. Each is recorded with what it means, and binds like any purge. One that the documents accept must not be refused. |
| No reader gets another's page, or can plant one | `no-shared-page` | The origin echoes each request, under 34 kinds of private, malformed or missing caching header and forwarding header. A guest and a second member read during the first member's fetch, and after it. |
| An upgrade serves nothing stale | All | A network of an earlier release on loopback addresses is upgraded under load: by the changelog's steps, one intake at a time, and edges first. If both builds have their nginx modules beside them, one server is nginx, and must keep its copies. |
| An upgrade loses nothing stored | `upgrade-keeps-purges`, `right-reply`, `publishers-stay` | Every intake keeps its segments byte for byte, reports no damage, and gives `done` for purges that the earlier release acknowledged, which are still in its history. Old tokens and hosts keep working. |
| Wildcard hosts, the `www` alias and `?*` purge what they mean, and no more | All | Each purge is recorded with the pages that it means. Other hosts under the wildcard, and pages below the `?*`, must stay. |
| An agent's restart, or a lost gate, keeps 99.9% of unpurged copies | `copies-kept` | Some bystanders are read only between faults. Agents are killed for 11 s and stopped for 2 s. Then nginx dies with its agent, and the gate's file is deleted. |
| An edge that is cut off keeps what it fetches | `copies-kept` | It reads those bystanders before the heal, beside an edge that restarts and so refuses. |
| A copy fetched around a long catch-up misses no purge | `never-lost`, `receipt` | Europe misses 700,000 purges. From 3 s before the heal, readers fill its caches with pages that are then purged, half of them during a slow fetch. |
| Shields keep every promise | All | The lanes `outages` and `agents` with `--shield`. The second has a power cut and that catch-up. |
| The history outlives any one intake's disk | `history-lists-all` | After a wipe, every intake must list each acknowledged purge once. The wiped intake's last 2 s may be missing if the reply says that it is incomplete. |

### The table of publishers

About two commands a second go to intakes drawn at random, throughout every fault. A change has *settled* once its command has said that
it is in force everywhere, or 10 s after it was saved.

| Promise | Check | How |
|---|---|---|
| A confirmed revocation works nowhere | `revocation` | Each token is tried at every intake at once, and at random for the rest of the run, for purges and for receipts. |
| No copy outlives its host's move | `moved-host`, `receipt` | A page changes unpurged, and its host moves, and half the time moves back. The last owner purges another page at once. |
| Changes survive what a purge survives, and none is lost to another | `changes-kept` | After each phase every intake must list every settled change, and one owner for each host. Four changes to one publisher and two claims to one host are made at once. A granted token never gets 401. |
| One wiped disk brings no token back | `revocation`, `changes-kept` | Four intakes save a revocation. Three of them are cut off for 30 s with every edge, and the fourth is wiped. |
| Old and cut-short files undo nothing | `publishers-stay`, and the above | The file is replaced by a copy from before a revocation, and cut short in four ways. An intake restarts or is wiped with each in place. No untouched host ever gets 421. |
| A publisher's own bound holds, and its receipts are true | `own-bound`, `unsure-never-serves`, `receipt` | One publisher has a bound of 2 s, and is read at exactly that. Others' bounds fall and rise between purges. |
| A publisher that serves stale gets the terms that it chose | `stale-within-the-cap`, `stale-receipt`, `stale-is-marked` | Its page changes, is purged, and fails at the origin, while the setting stays, falls or rises. Every edge is read each second, until past the cap and the receipt. |

### Edges' keys

| Promise | Check | How |
|---|---|---|
| A revoked edge serves nothing from cache | `revoked-edge-has-no-hits` | Every reply from the command's return until the edge gets new keys, also after it or every intake has restarted. An edge that has heard of it refuses, and a cut-off one may ask the origin. |
| Receipts stay true meanwhile | `receipt`, and all | A head is revoked under 20,000 keys a second at 10% loss. A cut-off edge is revoked while another is paused and three intakes lose their disks. |
| An edge's keys give no operator's power | `edge-keys-give-no-power` | Seven commands are given with its file, and with each of its keys as the intake key. Each counts only if it then works with the true secrets. |
| A copy of them cannot speak for the edge | `receipt`, `revoked-edge-has-no-hits` | A connected edge runs under a cut-off one's keys, and leaves gracefully. One revocation must bar both. |
| Other edges keep their hits | `revoking-costs-no-hit` (liveness) | `not-hiding`, over only the time that the command runs |
| The command returns within the bound | `revoking-takes-the-bound` (liveness) | With 1 s for the save. Within 130 s of a server's being out of touch, restarted or given new keys, also 1.1 times the longest `serve_stale_s` and 0.25 s. |

### Changes of intakes

A change excuses no refetch, so `no-over-purge` shows an emptied cache. While its command runs, an intake must refuse only if it lacks a majority
of both the old and the new intakes, and must acknowledge only if it has both.

| Phase | What happens |
|---|---|
| Under load | One is added and one removed, under 20,000 keys a second at 10% loss. Then comes the blackout of `saved`. |
| In a split | A dead one is moved, while another and four cities are cut off. Then all restart. |
| Shrink and grow | Two are removed, and two of the five left are cut off. A former city gets one again while another is wiped. |

### What a bad clock excuses

| Clock | Excuse |
|---|---|
| The node's own is over a tenth slow | It may serve an old copy or take a revoked token for as long past the deadline as that clock lost. The report counts these. An edge loses this excuse once its wall clock is stepped forward. |
| The edge's or the intake's erred so as to make a hard purge look older, while they were out of touch or within half a second of it | A body that was fetched within that error before the purge may stay, once the origin has vouched for it again. |
| The edge's or the intake's erred, and one of the two was out of touch when the purge came | The doubt of `no-over-purge` grows by twice the error, up to the edge's first hit afterwards. The report counts these too. |

The guarantees also except two racing clocks. No phase has those, so nothing excuses them.

## Liveness

The faults say who is connected, never the nodes. A restarted process has 3 s to start, and an intake has them after any split.

| Promise | Check | How |
|---|---|---|
| Each server applies 95% of purges in 150 ms and 99.9% in 1 s, at 10% loss | `fast-95-percent`, `fast-99-9-percent` | Real reads at those times after sending, added up for each edge over the lanes. An edge gets under 1,000 samples, so a single late one fails the second check. Where the fastest path that the faults leave takes over 150 ms, the purge is still judged: by the first read from 10 ms after that floor, and reads repeat every 25 ms. A stalling head is excused, and the edges behind it are not. Each edge must pass both with and without such purges, and those whose first read started over 25 ms late. |
| Loss in one region does not slow another | `fast-95-percent`, `accepts` | Two continents in turn lose 40%, and only their own nodes are excused. |
| 99.9% of purges are acknowledged in 1 s, also beside another publisher's flood | `accepts` | Every request that did not wait for a receipt, with no split in force. One publisher offers 100,000 keys a second. |
| So are those on the majority's side of a split | `accepts-in-split` | The same, during every split |
| An intake without a majority says 503 | `refuses` | Each request that a running intake did not acknowledge, also one that it held as the split began, has its 503 within 3 s. So has each at a rebooted bare majority. |
| Connected servers keep serving from cache, by any route | `not-hiding` | 99.9% of warm bystander reads are hits, also where only a third continent bridges a split. |
| Within 30 s of a heal all is applied, and bystanders are hits | `catch-up` | The time to the first hit, also after 70 s cut off from 40,000 purges a second, with a second cut and a dead intake on the way. So too after links that let only part of that through. |
| A change is in force within 1 s | `in-force` | A new host is read on every edge 1 s after its command starts, also at 10% loss. Changes that overlap an edit of the file, or one at an intake over 200 ms away, are only counted. Those refused after a power cut are left out, until the missing intakes are back. |
| A receipt finishes within the publisher's bound, its own or the default | `receipt-time` | Each `?wait=applied` from sending, with 1 s for the save |
| Every node recovers unaided | `recovers-unaided` | `/readyz` after each phase. CI judges this too. |
| Any majority with sound disks restores service within 20 s | `any-majority-serves` | All seven stop, and four return. Every edge must give a hit. A purge must be acknowledged once the rest are back, and each answer before that must be 503. CI judges this too. |
| A head that stops gracefully delays no receipt | `leaving-delays-no-receipt` | Four heads leave for 6 s. Every receipt must be done within 2 s, where a dead head costs nearly 10. |
| A publisher over its rate is slowed, and no other | `only-the-heavy-are-slowed` | One offers 100,000 keys a second, and must get no more than the manual's rate. No other gets 429 meanwhile, and `accepts` times them. |
| A digest fits a datagram, purge state stays under 64 MiB, and no last resort is needed | `bounded-cost` | The edges' own `/status`, so this one trusts them |

## Not checked here

| Promise | Why, and where it is checked |
|---|---|
| A purge is synced before it is acknowledged | A killed process keeps the kernel's unsynced writes. It needs machines that lose power, as below, or the simulator. |
| Full disks, and a power cut to nginx's disk | Only on real machines, as below, and in the simulator. |
| Failed syncs, retention | `larkspur fault` cannot cause the first, and retention is an hour. See the simulator. |
| A real reboot, and a torn checkpoint | The gate is deleted, but the clock and the boot's ID go on. See `tests/caches` and the crates' tests. |
| Duplicated datagrams | `larkspur fault` delays and reorders them but makes no copies. Purges do arrive twice, by two parents and by repair. |
| Routes through more than one other continent, `seeds`, `--trust-disks` | No phase needs them. The simulator has a route through six cities. |
| Latency against the floor, throughput, cost per server | They need a quiet machine or a large fleet. See [performance](../docs/performance.md). |
| A table of 120,000 publishers, and edges that hold no token hashes | The table here has 1,500, and no client can see an edge's. See the simulator. |
| A publisher whose origin changes, and origin leases | Every publisher here has the same origin. See the simulator. |
| The tree outlasts a split of 60 s; the times of head succession; a head that hears no other city yields | Only their effects are judged, by the 30 s of `catch-up` and by `fast` on connected edges. |
| Catch-up's memory limits below 64 MiB, and its rate limits | `bounded-cost` samples one total each second, and a cache here has a few thousand keys. |
| A process whose index is held by another live one waits | No phase runs two processes for one intake. |
| A bare majority that a replaced intake or a newer table holds up | No phase has them. See the simulator. |
| Back-pressure above 50,000 purges a second in all, and equal shares | The harness cannot offer that much for long. See the simulator. |
| That a child's `Cache-Status` is true on a miss, and how much a shield spares the origin | No client sees the requests between the tiers. See `tests/caches`. |
| `explain`, searches by URL or tag, the history's cap, `purge_intakes` | The load uses none of them. See the crates' tests. |
| A receipt's counts and lagging cities | Only `done` carries a promise. |
| HTTP caching rules, other CDNs' APIs, installation, the live page | The other suites in `tests/` |
| An edge that sends false frames, leases or progress | Only the simulator has the fault `lie`, and no command makes a real edge do that. |
| TLS, forged datagrams, exact rate limits | They do not depend on faults, and are left to the crates' tests. |

## The checker can fail

`test_check.py` doctors an honest record once or more for each check, and `test_excuses.py` bounds each excuse.
`scripts/test promises` runs both.
Real processes fail it too, with these arguments to `drive.py`:

| Binary | Arguments | Fails |
|---|---|---|
| Today's | `--phases pause_heads control`, which loses all seven disks | `changes-kept`, and `no-over-purge` because edges notice and empty their caches |
| Today's | `--upgrade losing_the_logs --released OLD --topics` | `upgrade-keeps-purges`, `receipt` |
| ab9aa33 | `--phases segments_lost_everywhere --topics dialects privacy` | `a-200-purges`, `no-shared-page`, `saved` |
| d3e14b5, the same protocol with any clock rate | `--phases slewed_clocks frozen_machines --topics` | `never-lost`, `receipt`, `no-going-back` |
