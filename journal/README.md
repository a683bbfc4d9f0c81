# Journal

Each entry records a decision: the problem, what was tried, and the numbers. Its figures and terms are those of its day.
[The protocol](../docs/developers/protocol.md) has today's design, and [performance](../docs/performance.md) today's figures.

An entry's decision still stands unless the last column says otherwise. Its date is the day on which it was begun.

## Saving purges

| Entry | Date | Decision | Replaced |
|---|---|---|---|
| [saving-and-epochs](saving-and-epochs.md) | 2027-01-05 | Save on a majority, and give an epoch no agreed end. | |
| [coming-back-without-a-wipe](coming-back-without-a-wipe.md) | 2027-01-08 | Prove a disk by a record in memory, and cover a power cut by checking each copy once. | |
| [purges-after-reboots](purges-after-reboots.md) | 2027-01-10 | Keep waiting for missing intakes after reboots. A peer's word for a disk, and servers that sync each change, both lost in the model. | |
| [branches](branches.md) | 2027-01-08 | Name each skip of epochs, so that a position which a snapshot uses twice is found out. | |
| [acknowledgements](acknowledgements.md) | 2027-01-08 | Commit once in each beat, which gains 5 ms. | |
| [log-format](log-format.md) | 2027-01-05 | Append plainly, and keep a checkpoint that shows what a disk has lost. | |
| [full-disk](full-disk.md) | 2027-01-05 | Put the discard mark in the checkpoint, so that a full log can make room. | |
| [sizing-retention](sizing-retention.md) | 2027-01-10 | Give the log and the history shares of the room on their disk, and report how far each reaches. | |
| [claims-and-homes](claims-and-homes.md) | 2027-01-06 | Decide when a second machine for an index may claim it, or help to found an era. | |
| [sound-disks](sound-disks.md) | 2027-01-06 | Let no empty or provably old disk found an era, since nothing stands in for a lost revocation. | **Mostly**, by [coming-back-without-a-wipe](coming-back-without-a-wipe.md), except for mileages. |
| [remembering-intakes](remembering-intakes.md) | 2027-01-06 | Keep moved intakes' addresses on disk, where nothing safe rests on them. | By [changing-intakes](changing-intakes.md) |
| [changing-intakes](changing-intakes.md) | 2027-01-07 | Agree on a roster through the table, and change one voter at a time. | |
| [what-has-ended](what-has-ended.md) | 2027-01-10 | Have intakes copy from each other what has ended, before they act on old state. | |
| [rival-rosters](rival-rosters.md) | 2027-01-10 | Yield only to voters that descend from one's own. Rivals stop until an operator chooses. | |

## Leases, receipts and clocks

| Entry | Date | Decision | Replaced |
|---|---|---|---|
| [hard-purges-stay-hard](hard-purges-stay-hard.md) | 2027-01-10 | A sweep drops bodies, and no clock dates a frame of an ended epoch. | |
| [leases-from-end-to-end](leases-from-end-to-end.md) | 2027-01-06 | Each edge has its lease from an intake, and couriers only carry it. | **Partly**, by [leases-in-rounds](leases-in-rounds.md): how asks are carried. |
| [leases-in-rounds](leases-in-rounds.md) | 2027-01-07 | One feeder polls its city, and repeats only what was lost. | **Partly**, by [short-asks](short-asks.md): who polls, and what an ask holds. |
| [short-asks](short-asks.md) | 2027-01-08 | Ask for a lease in 15 bytes, and give each 48 edges their own couriers. | |
| [deaf-intakes](deaf-intakes.md) | 2027-01-10 | Let an intake that hears no majority say that it takes no lease, so that receipts stop waiting for it. | |
| [waiting-for-the-dead](waiting-for-the-dead.md) | 2027-01-08 | End the wait for a crashed process on proof, and offer `wait=connected`. Short leases lost. | |
| [waits-that-remain](waits-that-remain.md) | 2027-01-09 | Trace the late receipts and long waits that seeds still show. | |
| [origin-leases](origin-leases.md) | 2027-01-08 | Rest `done` on an hour's lease for origins, in place of a register of every server. | |
| [no-clock-of-its-own](no-clock-of-its-own.md) | 2027-01-06 | An intake ends a wait only on other nodes' clocks, and only a stream's own clock ages its frames. | |
| [two-dates](two-dates.md) | 2027-01-06 | Clocks choose between dropping and checking a copy, and never decide that it is served. | Partly by [no-clock-of-its-own](no-clock-of-its-own.md): how the estimate moves. |
| [starting-in-a-split](starting-in-a-split.md) | 2027-01-05 | A new edge reads on from the first positions that it hears. | |
| [confirmations-and-receipts](confirmations-and-receipts.md) | 2027-01-05 | A confirmation is a lease, and receipts follow from that. | **Mostly**, by [leases-from-end-to-end](leases-from-end-to-end.md): the chain of grantors. What it says of confirmations between intakes still holds. |
| [dating-without-clocks](dating-without-clocks.md) | 2027-01-05 | Date frames and leases by raw readings, with no bound on drift. | **Mostly**, by [two-dates](two-dates.md): the dating of frames. Leases through grantors gave way to [leases-from-end-to-end](leases-from-end-to-end.md). |
| [digests-and-ages](digests-and-ages.md) | 2027-01-05 | A digest is a prefix with a bitmap or spans, and frames carry a fixed stamp. | **Partly**, by [two-dates](two-dates.md): the ages. |
| [serving-stale](serving-stale.md) | 2027-01-08 | Receipts that stay true for a publisher who prefers an old page to an error. | |

## The push

| Entry | Date | Decision | Replaced |
|---|---|---|---|
| [two-ways](two-ways.md) | 2027-01-06 | Every frame travels two ways, through different machines. | |
| [one-code-for-the-push](one-code-for-the-push.md) | 2027-01-08 | One sliding-window code on each link, in place of copies, repeats and parity. | **Partly**, by [one-estimate-of-a-link](one-estimate-of-a-link.md): the rules for a full link. |
| [routes-by-tolls](routes-by-tolls.md) | 2027-01-08 | Feeders choose parents by delay and a toll for load, in place of the intakes' plans. | |
| [stubs](stubs.md) | 2027-01-10 | A thin site feeds nobody, takes its streams from one hub, and mends spells of loss from the nearest city. | |
| [a-thin-sites-feeders](a-thin-sites-feeders.md) | 2027-01-10 | A subscription across a thin link lapses, a stub spaces its second ways, and the farthest sites keep their fastest routes. | |
| [a-second-way-left-unread](a-second-way-left-unread.md) | 2027-01-08 | A member reads its second way only when it is awake anyway, or the first is late. | |
| [calm-gossip](calm-gossip.md) | 2027-01-06 | Ask few peers while all is well, and plan in steps. | **Partly**, by [fewer-rules-between-cities](fewer-rules-between-cities.md): the alert. |
| [a-million-a-second](a-million-a-second.md) | 2027-01-07 | Fit a flood to the links, and take no beat or brief gap for a queue. | |
| [back-pressure](back-pressure.md) | 2027-01-06 | Admit no more than the push can carry, and hold back the reply, not the purge. | **Partly**, by [a-million-a-second](a-million-a-second.md): the thresholds and the limit. [admitting-what-arrives-in-time](admitting-what-arrives-in-time.md) adds the processors. |
| [small-mtu](small-mtu.md) | 2027-01-05 | Probe each path, and send fragments where it is small. | **Partly**, by [fewer-rules-between-cities](fewer-rules-between-cities.md): when probes are sent. |
| [udp-loop](udp-loop.md) | 2027-01-05 | Run the protocol on one thread, with batched system calls and no Tokio. | |
| [routing](routing.md) | 2027-01-05 | Route through other cities by path vectors, with two parents. | **Partly**, by [fan-out](fan-out.md): how parents are chosen. The third parent gave way to [two-ways](two-ways.md). |
| [direct-push](direct-push.md) | 2027-01-06 | An intake also sends a small stream straight to every city. | **Partly**, by [winning-back-the-tail](winning-back-the-tail.md): only lone frames go that way. |
| [batching](batching.md) | 2027-01-05 | Send at once on an idle link, and otherwise keep a spacing. | **Partly**, by [wake-ups](wake-ups.md) and then [two-ways](two-ways.md): the spacings. |
| [wake-ups](wake-ups.md) | 2027-01-06 | Read patient datagrams on a beat, space the syncs, and send in trains. | **Partly**, by [two-ways](two-ways.md): the spacings and twins of step 3. |
| [fewer-rules-between-cities](fewer-rules-between-cities.md) | 2027-01-06 | Try the removal of each rule of routes, gossip and MTU, and keep those that show a gain. | |
| [one-estimate-of-a-link](one-estimate-of-a-link.md) | 2027-01-08 | One capacity for each link, handed to leases, the push, pulls and catch-up in that order. | **Partly**, by [pacers-and-the-cursor](pacers-and-the-cursor.md): how it is handed out. |
| [pacers-and-the-cursor](pacers-and-the-cursor.md) | 2027-01-10 | Pace each link by strict priority, and let a thin site pull its backlog oldest first. | |
| [copies-that-cost-little](copies-that-cost-little.md) | 2027-01-10 | Keep second ways and sums wherever their bytes are few: beside catch-up, and between cities under 80,000 purges a second. | |
| [a-stream-that-runs-dry](a-stream-that-runs-dry.md) | 2027-01-08 | Find a cable cut by the frames that fail to come. | |
| [winning-back-the-tail](winning-back-the-tail.md) | 2027-01-08 | Routes that settle, spares for remote cities, an auction that lost, and what each saving costs the last server. | **Partly**, by [waiting-by-slack](waiting-by-slack.md): the spacings. |
| [waiting-by-slack](waiting-by-slack.md) | 2027-01-10 | Each stream waits by its farthest site's time to spare, and is cut by its own clock. | |
| [redundancy-by-slack](redundancy-by-slack.md) | 2027-01-10 | One rule for sums, and a second way that only announces long runs where there is time for a pull. | |
| [where-the-cpu-went](where-the-cpu-went.md) | 2027-01-08 | An intake's rise is its commits, and a feeder's its wake-ups. Two measured changes would close most of the gap. | |
| [admitting-what-arrives-in-time](admitting-what-arrives-in-time.md) | 2027-01-10 | Admit what nine tenths of the servers' processors can carry, by how long heads' datagrams wait. A slow start lost. | |
| [feeders-go-first](feeders-go-first.md) | 2027-01-10 | Raise the priority of feeders' and relays' protocol threads. | |
| [what-a-flood-costs](what-a-flood-costs.md) | 2027-01-10 | A server's profile in a flood is flat, and what could be cut was mostly the lab's. | |

## Repair and catch-up

| Entry | Date | Decision | Replaced |
|---|---|---|---|
| [loss-timer](loss-timer.md) | 2027-01-06 | Every sign of a missing frame starts one timer, with one backoff. | |
| [repair-under-load](repair-under-load.md) | 2027-01-10 | A late node pulls less and answers less, and a backlog stays out of the way of fresh frames. | |
| [repair-after-a-split](repair-after-a-split.md) | 2027-01-06 | Keep the repair of a long gap from starving that of fresh frames. | |
| [a-crowded-catch-up](a-crowded-catch-up.md) | 2027-01-10 | Sign a chunk as a whole, and space the push's turns while a download waits for cores. | |
| [a-cheaper-catch-up](a-cheaper-catch-up.md) | 2027-01-10 | Pay once for what a chunk's frames share, and begin no download after a needless one. | |
| [catch-up-as-a-swarm](catch-up-as-a-swarm.md) | 2027-01-08 | Readers ask who has what, and take turns at each link, so that none waits for one source. | |
| [catch-up-on-full-cores](catch-up-on-full-cores.md) | 2027-01-08 | Tell a wait for a core from a queue, and give catch-up a share of a full machine. | **Partly**, by [who-gets-the-core](who-gets-the-core.md): the share. |
| [a-day-away](a-day-away.md) | 2027-01-08 | Keep a day in the logs, and empty no cache for a stall. | |
| [shared-machines](shared-machines.md) | 2027-01-08 | Show the stall of catch-up in the simulator, on machines that share a link and cores. | |
| [congestion-control](congestion-control.md) | 2027-01-08 | Keep a share of 2 ms in each queue, in place of a pace, a floor and a window. QUIC's BBR and Cubic lost. | |
| [catch-up-as-a-download](catch-up-as-a-download.md) | 2027-01-06 | Readers share the download, by a tree for each chunk. | **Mostly**, by [catch-up-as-a-swarm](catch-up-as-a-swarm.md), except for the chunks. |
| [a-thread-below-the-push](a-thread-below-the-push.md) | 2027-01-07 | Give catch-up a thread of its own, at a lower priority. | |
| [repair](repair.md) | 2027-01-05 | Repair once for each city, within a budget. | **Partly**, by [loss-timer](loss-timer.md): the triggers and dampers. |
| [catch-up](catch-up.md) | 2027-01-05 | Read through a tree of caches, and keep a minute of frames on only a few edges. | **Partly**, by [catch-up-as-a-download](catch-up-as-a-download.md): who reads from whom, and at what pace. |
| [catch-up-collapse](catch-up-collapse.md) | 2027-01-05 | Take chunks in any order, so that stragglers need no streams of their own. | **Partly**, by [catch-up-as-a-download](catch-up-as-a-download.md): the laps, the transport and the limit of 60 s. |
| [who-gets-the-core](who-gets-the-core.md) | 2027-01-08 | Six priorities for catch-up and the push, on crowded and on starved machines. | |

## Security

| Entry | Date | Decision | Replaced |
|---|---|---|---|
| [stolen-edge](stolen-edge.md) | 2027-01-06 | Give each edge its own keys, and let the intakes revoke it. | |
| [signed-frames](signed-frames.md) | 2027-01-09 | Sign each run of frames, beside the frames, so that no server can forge a purge. | |
| [one-check-for-a-run](one-check-for-a-run.md) | 2027-01-10 | Check only the newest signature of each run, once a turn, and pass on no other. | |
| [replacing-the-intake-key](replacing-the-intake-key.md) | 2027-01-08 | Replace the intake key in three steps, with no lease lost and no visit to a server. | |
| [demands-name-frames](demands-name-frames.md) | 2027-01-06 | A child names its frames by their hashes, so no liar can make a shield meet a demand falsely. | |
| [true-frames](true-frames.md) | 2027-01-06 | Each frame names the hash of the one before, so no relay can pass off a false one. | |

## The intake and its API

| Entry | Date | Decision | Replaced |
|---|---|---|---|
| [admission](admission.md) | 2027-01-05 | Share rates max-min fairly, and put heavy publishers through a turnstile. | |
| [intake-hot-path](intake-hot-path.md) | 2027-01-05 | Parse and fingerprint on the HTTP threads, and give the protocol 8 bytes a purge. | |
| [intake-roofline](intake-roofline.md) | 2027-01-06 | Grow the table of descriptors at the start, and allow 1,250,000 purges a second. | **Partly**, by [a-million-a-second](a-million-a-second.md): the limit. |
| [intake-placement](intake-placement.md) | 2027-01-05 | Keep the seven intakes where they are. | |
| [fingerprints](fingerprints.md) | 2027-01-05 | Carry a purge as a keyed hash of one normal spelling. | |
| [what-a-purge-means](what-a-purge-means.md) | 2027-01-05 | Purge every reading of a key, and refuse one that cannot be expressed. | |
| [one-reading-of-keys](one-reading-of-keys.md) | 2027-01-08 | Read a page's tags and a purge's with one function. | |
| [wildcards](wildcards.md) | 2027-01-10 | Widen a final `*` to its folder or host, since keys for parts of names cost hits too much. | |
| [cloudfront](cloudfront.md) | 2027-01-10 | Keep invalidations in the history, and purge again if a repeat is in doubt. | |
| [keys-from-faulty-scripts](keys-from-faulty-scripts.md) | 2027-01-10 | Purge the page that a mangled key still names, and refuse a key that has lost it. | |
| [next-js](next-js.md) | 2027-01-10 | Leave `_rsc` out of a URL's key, and judge older copies by today's keys. | |
| [hosts-and-plugins](hosts-and-plugins.md) | 2027-01-05 | Answer plugins' look-ups, and purge both names of a site. | |
| [history](history.md) | 2027-01-06 | Keep the text of purges at two intakes, outside the frames. | **Partly**, by [witnesses](witnesses.md): the reply waits for a copy. |
| [feed](feed.md) | 2027-01-10 | Read the log, take only text from the history, and say to flush for any purge that has none. | |
| [witnesses](witnesses.md) | 2027-01-10 | Send each record to the two nearest intakes while its purge is being saved. | **Partly**, by [the-pace-of-witnesses](the-pace-of-witnesses.md): their choice and pace. |
| [the-pace-of-witnesses](the-pace-of-witnesses.md) | 2027-01-10 | Choose witnesses by their answers, pace by the link, and admit by the backlog. | |
| [a-follower-needs-evidence](a-follower-needs-evidence.md) | 2027-01-10 | Count a `PURGE` only if the cache shows that it worked, and otherwise flush. | |
| [intake-threads](intake-threads.md) | 2027-01-06 | Give each HTTP thread its own listener and runtime. | **Partly**, by [intake-roofline](intake-roofline.md): the section on memory. |
| [intake-turns](intake-turns.md) | 2027-01-10 | Space an intake's turns, answer leases in slices, and send from another thread. | |
| [purging-again](purging-again.md) | 2027-01-08 | A second purge as memos in the stream, timed by every intake. | |
| [scopes-and-lines](scopes-and-lines.md) | 2027-01-08 | Where a scope is checked, why lines are bounded, and what the history's size holds. | |
| [operators-api](operators-api.md) | 2027-01-08 | The first credential, where rights are checked, families of tokens, and the audit record. | |

## The table of publishers

| Entry | Date | Decision | Replaced |
|---|---|---|---|
| [publishers-as-replicated-state](publishers-as-replicated-state.md) | 2027-01-05 | Agree on the table by Paxos, and make leases demand its version. | |
| [publishers-file](publishers-file.md) | 2027-01-05 | Take a file whole against its version, or refuse it. | |
| [first-files-and-backups](first-files-and-backups.md) | 2027-01-10 | Have every first file with a token approved, checksum backups, and let intakes write them. | |
| [table-format](table-format.md) | 2027-01-08 | Store the table in a format that can grow, and fit a million publishers on every node. | |
| [a-million-publishers](a-million-publishers.md) | 2027-01-08 | Compress large tables, and index them cheaply. | **Partly**, by [packed-publishers](packed-publishers.md): servers. |
| [packed-publishers](packed-publishers.md) | 2027-01-10 | Keep a server's publishers as short records in shards, and fill the gate in batches. | |
| [restores](restores.md) | 2027-01-08 | Take no purge after a restore until an operator approves it. | |
| [servers-are-the-backup](servers-are-the-backup.md) | 2027-01-10 | Keep sealed copies of the table on servers, and take lost changes back from them. | |
| [changes-made-at-once](changes-made-at-once.md) | 2027-01-06 | Let changes that are made at once share a version. | |
| [a-thousand-publishers-a-second](a-thousand-publishers-a-second.md) | 2027-01-08 | Shared versions, pushed in slices, with a million in the table. | |

## The gate and the built-in edge

| Entry | Date | Decision | Replaced |
|---|---|---|---|
| [gate-index](gate-index.md) | 2027-01-05 | A copy points at its keys' marks, so a hit never touches the table. | **Mostly**, by [a-hundred-million-objects](a-hundred-million-objects.md). |
| [a-hundred-million-objects](a-hundred-million-objects.md) | 2027-01-08 | A ledger of every purge behind an exact index. A filter of keys and an index on disk lost. | |
| [the-edges-disk](the-edges-disk.md) | 2027-01-08 | One ring file with its table on disk. foyer lost. | |
| [hit-path](hit-path.md) | 2027-01-05 | Keep each connection on one thread. | |
| [connection-loop](connection-loop.md) | 2027-01-05 | Serve HTTP/1 and HTTP/2 from one loop, for edges and intakes. | |
| [edge-memory](edge-memory.md) | 2027-01-05 | Bound the whole process by its measured memory, and evict by S3-FIFO. | |
| [revalidation](revalidation.md) | 2027-01-05 | Judge hard purges by the fetch of the body, not by the last 304. | |
| [sharing-pages](sharing-pages.md) | 2027-01-05 | Parse caching headers strictly, and give guessed lifetimes only to guests. | |
| [bodies-that-await-trailers](bodies-that-await-trailers.md) | 2027-01-10 | Give a chunked body to no second reader before it ends. | |
| [origins](origins.md) | 2027-01-05 | Readers who wait on a failing origin share one more try. | **Partly**, by [origin-capacity](origin-capacity.md): gathering after a failure. |
| [origin-capacity](origin-capacity.md) | 2027-01-08 | Pace each origin by its own replies, and send the pages with the most readers first. | **Partly**, by [origin-kinds](origin-kinds.md). |
| [origin-kinds](origin-kinds.md) | 2027-01-08 | Pace each kind of request by its own failures, so that healthy pages lose nothing. | |
| [origin-limits](origin-limits.md) | 2027-01-08 | Queues, outages and long overloads, and what one edge cannot tell apart. | |

## Other caches, and shields

| Entry | Date | Decision | Replaced |
|---|---|---|---|
| [reading-rules](reading-rules.md) | 2027-01-10 | Number the rules by which caches read URLs and headers, in the gate, in stamps and on disk. | |
| [a-bookmarks-witness](a-bookmarks-witness.md) | 2027-01-06 | Test a bookmark by the link of one of its frames. | |
| [dead-or-unguarded](dead-or-unguarded.md) | 2027-01-06 | Count a cache as dead only if nothing listens where it did. | **Mostly**, by [origin-leases](origin-leases.md) and [health-checks](health-checks.md). |
| [many-spellings](many-spellings.md) | 2027-01-06 | Judge each read by its own URL, with a ledger of recent purges. | |
| [nginx](nginx.md) | 2027-01-06 | Know a request by all its names, and restamp a copy in place after a 304. | |
| [other-caches](other-caches.md) | 2027-01-05 | Put the gate in shared memory, with a module in each cache and no sidecar. | **Partly**, by [nginx](nginx.md) and [many-spellings](many-spellings.md): which keys a copy is judged by, and nginx's handling of a 304. |
| [restarts](restarts.md) | 2027-01-06 | Keep the cache through a restart, by a checkpoint and a bookmark. | **Partly**, by [two-dates](two-dates.md): the dating of what was missed. By [a-bookmarks-witness](a-bookmarks-witness.md): a bookmark from another history. |
| [a-config-runs-once](a-config-runs-once.md) | 2027-01-08 | Only the built-in edge is a shield, and it alters nothing. | |
| [one-location-for-a-child](one-location-for-a-child.md) | 2027-01-08 | Have Varnish and nginx ask a shield with a config that runs once. | |
| [health-checks](health-checks.md) | 2027-01-08 | Answer the load balancer's check in the modules. | |
| [policy-out-of-c](policy-out-of-c.md) | 2027-01-08 | Move decisions from C to Rust. | |
| [shields](shields.md) | 2027-01-06 | A child demands its own highest positions of its shield, which waits up to 100 ms. | **Partly**, by [a-config-runs-once](a-config-runs-once.md): who may be a shield, and what it shares. |
| [traffic-server](traffic-server.md) | 2027-01-08 | What Traffic Server's hooks promise, and why a header costs more there than the gate. | |
| [observing](observing.md) | 2027-01-10 | Let a cache stamp and judge copies without enforcing, and switch both ways. | |
| [a-guarded-hit](a-guarded-hit.md) | 2027-01-08 | Where a guarded cache's hits go. | |
| [seeing-a-guarded-copy](seeing-a-guarded-copy.md) | 2027-01-08 | Let `explain` see a guarded cache's copy. | |

## Operating

| Entry | Date | Decision | Replaced |
|---|---|---|---|
| [live-page](live-page.md) | 2027-01-06 | Intakes remember the most servers that each city has had. | |
| [green-means-served](green-means-served.md) | 2027-01-06 | Base the status on what readers get, not on the protocol alone. | **Partly**, by [dead-or-unguarded](dead-or-unguarded.md): a cache without the module. |
| [packages](packages.md) | 2027-01-06 | Ship Debian packages, and let caches open the gate by an ACL. | |
| [servers-by-name](servers-by-name.md) | 2027-01-08 | A list of servers that is for people only, and draining. | |
| [following-the-address](following-the-address.md) | 2027-01-10 | A server asks the intakes where it is, and starts again at a new address. | |
| [join-tokens](join-tokens.md) | 2027-01-08 | Why the intake chooses a new server's name, and how an edge finds its address. | |
| [retiring-servers](retiring-servers.md) | 2027-01-10 | One way to say that servers are gone, and whose server it is, from its name alone. | |
| [timing-purges-in-production](timing-purges-in-production.md) | 2027-01-08 | The histogram's clock, and how it compares with the lab. | |

## The structure of the code

| Entry | Date | Decision | Replaced |
|---|---|---|---|
| [restructuring](restructuring.md) | 2027-01-05 | Take the lab out of the product, and make the gate small enough to embed. | |
| [safety-apart-from-speed](safety-apart-from-speed.md) | 2027-01-08 | Split the protocol into eight crates, so that safety cannot depend on delivery. | |
| [restructuring-protocol](restructuring-protocol.md) | 2027-01-05 | Arrange the protocol by promise, and let the wire grow. | |

## The simulator and the benchmark

| Entry | Date | Decision | Replaced |
|---|---|---|---|
| [simulator](simulator.md) | 2027-01-05 | Give each city a shard, and replay a seed exactly on any number of threads. | |
| [the-large-world](the-large-world.md) | 2027-01-08 | How the scenario `large` is drawn, shrunk and judged. | |
| [a-simulator-for-20000](a-simulator-for-20000.md) | 2027-01-08 | Share tables and history among simulated nodes, and cut cities into shards. | |
| [honest-lab](honest-lab.md) | 2027-01-05 | Charge for CPU, and excuse only what physics does. | **Partly**, by [counted-work](counted-work.md): the costs. |
| [stalls-in-the-simulator](stalls-in-the-simulator.md) | 2027-01-06 | Model shared cores and stalls, and let a pause excuse only its own length. | |
| [counted-work](counted-work.md) | 2027-01-10 | Charge for operations that the product counts, at prices that one command measures. | |
| [busy-is-not-broken](busy-is-not-broken.md) | 2027-01-10 | Judge roles, routes and back-pressure by each node's own wait, and move nothing while all are slow. | |
| [crowded-machines](crowded-machines.md) | 2027-01-10 | Put simulated servers on the real runs' machines. Bursts fail alike, and the collapse after a heal does not. | |
| [figures-before-0.6.0](figures-before-0.6.0.md) | 2027-01-10 | Keep the figures that the speed work replaced. | |
| [where-the-time-goes](where-the-time-goes.md) | 2027-01-10 | Measure the main job on 4,000 real servers before and after each large change. | |
| [1400-real-servers](1400-real-servers.md) | 2027-01-10 | Run the large world on real machines, and find what limits its burst. | |
| [20000-servers](20000-servers.md) | 2027-01-10 | Simulate the whole large world, and find who misses. | |
| [the-probe](the-probe.md) | 2027-01-10 | Split each late purge among hops and queues, with no hook in the sender. | |
| [latency-accounting](latency-accounting.md) | 2027-01-05 | Account for latency by frame, not by purge. | |
| [link-emulator](link-emulator.md) | 2027-01-05 | Delay a datagram in its receiver between cities, and in its sender inside one. | |
| [real-transit](real-transit.md) | 2027-01-06 | Count real transit towards the emulated delay. | |
| [packing-processes-on-machines](packing-processes-on-machines.md) | 2027-01-05 | Keep small cities whole, and give large ones' heads the emptiest machines. | |

## Checking

| Entry | Date | Decision | Replaced |
|---|---|---|---|
| [what-the-models-cover](what-the-models-cover.md) | 2027-01-10 | Each model's bounds, states and needed rules. | |
| [how-the-promises-are-checked](how-the-promises-are-checked.md) | 2027-01-10 | Each phase and allowance of the checker on real processes. | |
| [one-queue-of-tests](one-queue-of-tests.md) | 2027-01-10 | Run every test from one queue that is weighted by cores, with seeds from the tree. | |
| [cutting-the-manual](cutting-the-manual.md) | 2027-01-10 | Cut the manual by topic, and keep exact rules beside their crates. | |
| [a-strangers-trial-of-the-manual](a-strangers-trial-of-the-manual.md) | 2027-01-08 | Where a model tester stumbled with only the manual, and what was mended. | |
| [a-strangers-reading-of-the-code](a-strangers-reading-of-the-code.md) | 2027-01-09 | A model reader's account of a purge, from the code alone. | |
| [usual-words](usual-words.md) | 2027-01-10 | Rename the private words in the code. It is the key to older entries. | |
| [a-review-of-changed-tests](a-review-of-changed-tests.md) | 2027-01-09 | Which changed tests are as strict as before, and which are not. | |
| [independent-check](independent-check.md) | 2027-01-05 | Check the promises from outside, with a checker written from the manual alone. | |
| [a-checker-that-hides-nothing](a-checker-that-hides-nothing.md) | 2027-01-06 | Close the checkers' blind spots, each with a planted fault. | |
| [review-of-changed-tests](review-of-changed-tests.md) | 2027-01-06 | Review each test that changed after 0.2.0 for lost strictness. | |
| [review-of-tests-for-0.5.0](review-of-tests-for-0.5.0.md) | 2027-01-08 | Which changed fault tests are as strict, which are weaker, and whether each new assumption is one. | |
| [review-of-tests-after-0.5.0](review-of-tests-after-0.5.0.md) | 2027-01-09 | The same for the fixes that followed that release. | |
| [review-of-tests-for-0.6.0](review-of-tests-for-0.6.0.md) | 2027-01-10 | The same for 0.6.0, and whether the new runner drops anything. | |
| [review-of-tests-after-the-speed-work](review-of-tests-after-the-speed-work.md) | 2027-01-10 | A model read the tests that the speed work changed, and lists the weaker ones. | |
| [review-of-tests-after-the-link-layer](review-of-tests-after-the-link-layer.md) | 2027-01-10 | A model read the tests that the new link layer changed, and that layer. | |
| [review-of-tests-for-the-release](review-of-tests-for-the-release.md) | 2027-01-10 | A model read the last changes to tests, and tried the last fixes from outside. | |
| [review-of-tests-after-0.6.0](review-of-tests-after-0.6.0.md) | 2027-01-10 | Three simulations that a few seeds decided, the tests that became weaker, and two leads on needless fetches. | |
| [review-of-tests-after-the-flood-work](review-of-tests-after-the-flood-work.md) | 2027-01-10 | A model read the tests and checks that the work on floods changed, and lists the weaker ones. | |
| [testing-a-fleet-with-no-operator](testing-a-fleet-with-no-operator.md) | 2027-01-10 | Two false `done`s that a model tester got through retirements, and what held. | |
| [dropped-errors](dropped-errors.md) | 2027-01-09 | Read each dropped error, default and debug assertion for a way to fail open. | |
| [model-check-table](model-check-table.md) | 2027-01-05 | Search the table's real rules, with a sketch of the quorum. | |
| [mutation-testing](mutation-testing.md) | 2027-01-05 | Find untested rules by mutating the code. | |
| [checking-clocks-and-the-table](checking-clocks-and-the-table.md) | 2027-01-05 | Read a clock that is never slewed, and test bad clocks and changes to the table. | |
| [slow-moments-in-chaos](slow-moments-in-chaos.md) | 2027-01-05 | Trace each miss of `fast` to its cause, against the floor under the faults. | |
| [what-chaos-still-misses](what-chaos-still-misses.md) | 2027-01-06 | Sort the misses of `fast` again, keep the direct push on under jitter, and ask all peers when a parent is lost. | |
| [model-check](model-check.md) | 2027-01-05 | Search a copy of the quorum's rules, and run the real ones in lockstep. | **Partly**, by [leases-from-end-to-end](leases-from-end-to-end.md): the model of leases through grantors. |
| [the-last-two-faults](the-last-two-faults.md) | 2027-01-07 | Copy a log's gaps from an intake that has none there, and leave a frame that is applied twice alone. | |
| [unsafe-seeds-in-chaos](unsafe-seeds-in-chaos.md) | 2027-01-06 | Draw episodes of several faults, and mend what they break. | **Partly**, by [two-dates](two-dates.md): the mends and excuses for dating frames. |
| [intakes-in-chaos](intakes-in-chaos.md) | 2027-01-06 | Mend the intakes' misses in chaos, and shorten the default lease to 7.13 s. | **Partly**, by [two-dates](two-dates.md): the mends to dating. Those to grantors gave way to [leases-from-end-to-end](leases-from-end-to-end.md). |

## Past runs

| Entry | Date | Decision | Replaced |
|---|---|---|---|
| [leads-after-0.5.0](leads-after-0.5.0.md) | 2027-01-09 | Leads on wrong answers that testers left unproven. | |
| [changes-in-full](changes-in-full.md) | 2027-01-10 | Every fix and cost of 0.6.0 and 0.5.1. | |
| [proof-after-0.5.0](proof-after-0.5.0.md) | 2027-01-09 | Run the scripts, a record, upgrades and chaos on the fixes. | |
| [proof-of-0.6.0](proof-of-0.6.0.md) | 2027-01-10 | Record clients through operations and faults, upgrade from every release, and run the scripts on the frozen code. | |
| [proof-of-0.6.0-timings](proof-of-0.6.0-timings.md) | 2027-01-10 | Time the frozen code against 0.5.1, the first version and NATS, on one machine. | |
| [proof-of-the-fixes-for-0.6.0](proof-of-the-fixes-for-0.6.0.md) | 2027-01-10 | Run chaos, the scripts, a record and the suite on the fixes of wrong answers. | |
| [proof-of-0.5.0](proof-of-0.5.0.md) | 2027-01-08 | Freeze the product, and then measure it on one machine and on 200. | |
| [figures-before-0.5.0](figures-before-0.5.0.md) | 2027-01-05 | The figures of 0.3.0, 0.4.0 and the builds that followed. | Mostly, by [performance.md](../docs/performance.md). |
| [baseline](baseline.md) | 2027-01-05 | Take c3445d8, the first working version, as the baseline. | |
| [catch-up-on-many-machines](catch-up-on-many-machines.md) | 2027-01-08 | Runs of the swarm on separate machines, and the questions that needed them. | |
| [what-the-redesigns-cost](what-the-redesigns-cost.md) | 2027-01-08 | The main job in 0.4.0 and after the redesigns, timed in turn. | |
| [what-the-new-push-costs](what-the-new-push-costs.md) | 2027-01-08 | The code and the routes against 0.4.0: fewer bytes, a later last server, and busier intakes. | |
| [proof-on-4000-servers](proof-on-4000-servers.md) | 2027-01-07 | What the runs of two ways and the download on 4,000 real servers revealed. | |
| [four-thousand-processes](four-thousand-processes.md) | 2027-01-05 | Runs on 4,000 real servers, and why they were slower than the simulator. | |
| [nats-comparison](nats-comparison.md) | 2027-01-05 | Test against NATS the premise that TCP cannot do this job on lossy links. | |

## Wholly replaced

| Entry | Date | Decision | Replaced |
|---|---|---|---|
| [missing-intakes](missing-intakes.md) | 2027-01-05 | Let any majority recover by founding an era, at the cost of every cache. | By [coming-back-without-a-wipe](coming-back-without-a-wipe.md). |
| [fan-out](fan-out.md) | 2027-01-05 | Each intake plans a bounded tree, and large frames get parity. | By [routes-by-tolls](routes-by-tolls.md) and [one-code-for-the-push](one-code-for-the-push.md). |
| [redundancy](redundancy.md) | 2027-01-05 | Repeat frames in later datagrams, and send no datagram twice. | By [one-code-for-the-push](one-code-for-the-push.md). |
| [spending-slack](spending-slack.md) | 2027-01-06 | Plan for the farthest cities, and let frames wait only at the head. | By [two-ways](two-ways.md) and [routes-by-tolls](routes-by-tolls.md). |
| [link-health](link-health.md) | 2027-01-06 | Each node judges its own link, and sheds load when it chokes. | By [routes-by-tolls](routes-by-tolls.md). |
| [city-tree](city-tree.md) | 2027-01-05 | Feed a city by a tree of fan-out eight under one head. | By [two-ways](two-ways.md). |
| [city-failover](city-failover.md) | 2027-01-06 | Subscribe to a spare when the head or a relay falls silent. | By [two-ways](two-ways.md). |
| [city-health](city-health.md) | 2027-01-06 | Give roles by health, and hand them over before a stop. | By [two-ways](two-ways.md), and its hand-over of leases by [leases-from-end-to-end](leases-from-end-to-end.md). |
| [going-round-a-slow-head](going-round-a-slow-head.md) | 2027-01-06 | Take a spare at the first late answer. | By [two-ways](two-ways.md). |
| [feeders-send-too-much](feeders-send-too-much.md) | 2027-01-07 | Have members supply a city's second feeder. | By [catch-up-as-a-swarm](catch-up-as-a-swarm.md). |
| [sifting-a-catch-up](sifting-a-catch-up.md) | 2027-01-06 | Send an edge only the purges that may match its cache. | By [catch-up-as-a-download](catch-up-as-a-download.md). |
| [one-look-for-eight](one-look-for-eight.md) | 2027-01-06 | Test eight sieves in one look. | By [catch-up-as-a-download](catch-up-as-a-download.md). |
| [earlier-comparisons](earlier-comparisons.md) | 2027-01-07 | Past runs against 0.1.0, of receipts, and of Varnish and nginx. | By [performance.md](../docs/performance.md). |
| [figures-of-0.2.0](figures-of-0.2.0.md) | 2027-01-06 | The simulated, chaos and real figures of the push with one head. | By [performance.md](../docs/performance.md). |

## Bugs

[bugs/](bugs/README.md) has an entry for each.
