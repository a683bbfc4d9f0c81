# The changes of 0.6.0 and 0.5.1 in full

The [changelog](../CHANGELOG.md) names each release's main changes. These are the whole lists from which it was cut, as they stood at 50856c7e.

## 0.6.0

### Added

- [Observing](../docs/operators/pilot.md), in which a warm cache serves as before and counts its stale hits. Receipts count such servers in `servers.observing`.
- [`GET /v1/feed` and `larkspur follow`](../docs/publishers/feed.md) pass every purge on to caches that have no agent.
- The module builds for Varnish 9.1.
- `larkspur status`, metrics and alerts say how far back an intake's log and history reach.
- `larkspur heal` ends the faults of a cluster from `up`.
- [CloudFront's invalidations](../docs/publishers/compatibility.md#cloudfront), for boto3, the AWS CLI and the other SDKs.
- A URL that ends in `*` [purges every URL that begins so](../docs/publishers/purging.md#how-urls-match). `/blog*` got 400, and now empties its host. Replies say so in `widened_to`.
- The role [`autoscaler`](../docs/operators/servers.md#autoscale), whose dead servers page nobody and leave the list by themselves.

### Fixed

- Large bursts took up to twice the bandwidth between cities that they now do.
- A burst that outran a thin link cost its city seconds of hits, and delayed later purges there.
- A million publishers took 800 MiB on an edge and 1,050 on an agent. They now take 145 and 290, and a server joins at least five times sooner.
- Catch-up on crowded machines delayed fresh purges and acknowledgements. It now needs a quarter less CPU, and ends sooner.
- A large network could collapse in a burst or after a split, if its machines were short of processor time. Servers and intakes now need far less, and repair does not grow when they are late.
- On thin links, one publisher's large requests got everyone's purges refused. Requests of 2,000 keys or more now [take turns](../docs/publishers/limits.md#rates).
- Servers that ran short of processor time swapped roles and routes again and again, and got publishers' usual load refused.
- Thousands of open `wait=applied` requests slowed other publishers' purges.
- A planned change of the intake key needed a new file on every server. Servers now [trade their keys](../docs/operators/keys.md#replace-the-intake-key), and `GET /v1/servers` has `key_behind`.
- A server stayed out if its address changed, or if its intakes' names had both families. `node join --nat` could write a dead config, and a new name ended a drain.
- A first file on new machines could revive revoked tokens. An edited backup could revoke an extra token, and one that had lost lines lost publishers.
- A backup was only as recent as the last command, and a command could overwrite a newer one that had been edited. Intakes now [write their own](../docs/operators/backup.md#back-up).
- A restore, or old copies of every disk, lost later changes, revocations and `Idempotency-Key`s. Intakes now [take them back from the servers](../docs/operators/backup.md#approve-the-publishers), and backups have the keys.
- A built-in edge cut off some paused private downloads, and a crowd of them could get their publisher's misses refused.
- Behind a shield, Varnish could give a reader an error page with a header that was meant for another.
- A revoked shield could feed children through a balancer whose `called_at` list omitted it.
- After a reboot, a built-in edge could serve an expired or superseded page from its disk.
- A reader who joined a chunked body could get another's private page, a purged one or a broken reply, if it had an unannounced trailer.
- Varnish could end a broken-off body as if whole, if it unzipped it or ignored a range.
- An invalid `CDN-Cache-Control` overrode `no-store`, and some valid ones stopped caching.
- Purges got 200 and missed: a file's name with `#` or `?`, Plone's virtual hosting paths, a name as git quotes it, a key with an
  unexpanded variable, a tag that Fastly's SDKs had altered, and a Next.js page's data at `?_rsc`.
- A purge missed a path that ends in a space, before `?*` or in a pattern.
- `larkspur purge` says when its list was empty, and the built-in edge reports a `POST` as `fwd=method`.
- Snapshots of removed intakes could displace the real ones, and a replacement on an old disk could stay unlisted for good.
- An unchanged `ETag` could keep a page whose hard purge the intakes had lost, and a step of their wall clocks could turn a hard purge soft.
- A change of origin could be done without a given-up server that had returned, if an intake had missed its return.
- A slow disk at an intake could cost a needless sweep. An intake that could only send made every receipt take 9 s.
- A purge whose sender hung up could be lost: at nginx, over TLS at Traffic Server, and over HTTP/2, in a pipeline or on a new TLS 1.3 connection at an intake or a built-in edge. An HTTP/2 purge through Varnish got 400.
- A cache that stopped just before its machine could hold every receipt, and a receipt could say `done` beside a pending server.
- A partly hidden variant could come back, VCL could append to a header twice, and a Lua page could keep one part's validators.
- nginx could act on an old reply of a cache behind it, if it passed that over or redirected on it.
- An intake's lost disk took its last records from the history, and a huge request that broke off had none.
- One fork in 65,536 gave out the same purge IDs again, and a new publisher could get a receipt of a former one with its ID.
- An intake that started on a wrong wall clock could take an expired token, or misdate the history.
- `--serve-stale-s` returned before every server gave soft purges a grace. Receipts could show servers' addresses, or nothing that they waited for.
- `status` called a version in force too soon, and refused `--servers ADDRESS`. The live page misreported slow links, overload and a starting edge.
- A flood of HTTP/2 requests could deadlock a node's HTTP threads.
- The simulator charged too little CPU, and `bench` lost its report if two machines lost touch. The lab also has `--probe`, `--publishers` and the scenarios `crowded-*`.

### What the fixes cost

- To save CPU, purges wait longer for each other where there is time. The pooled p95 is about 4 ms later, and the median 6. The farthest cities are no later.
- A change to a publisher that serves stale can take 1.6 s longer. `node retire --unlisted` fails while a listed server holds receipts.
- Each intake keeps three copies of the table as text, and spends up to 1% of a core on writing them.
- Servers keep a sealed copy of the table: with a million publishers, 54 MB of disk on feeders. A backup grows by up to 1 MiB, and an approval waits about 3 s.
- After every intake has rebooted, purges wait for half the servers, or for `larkspur intakes give-up`.
- Long private downloads hold their room at a built-in edge from the start, so a further one gets 503 sooner.
- Any revocation of a server suspends every `called_at` address until you have checked them. A built-in edge revalidates each copy once after any reboot.
- A sweep drops every copy, where it had each revalidated. A purge that is kept away while its intake restarts also drops the copies fetched meanwhile.
- Readers wait for the end of another's chunked body, and after 2 s fetch for themselves. At Traffic Server they do so at once, if it exceeds 1 MB.
  A page that takes 5 s cost up to 900 fetches for 1,000 readers, and had cost one. `Content-Length` avoids that.
- A URL with `#`, or with a query that could end a file's name, has further readings, which count against the rate. A purge of the tag `c` also takes `c#1`.
- After the upgrade, a built-in edge fetches its copies with `_rsc`, `Cache-Groups` or such a tag once more.
- If two groups of intakes have each changed their voters, [both stop until you choose one](../docs/operators/runbooks.md#rival-intakes).
- Copies of a page that differ in `Vary` and share readers push each other out. VCL that appends to a header costs whole fetches unless a plain test of `beresp.was_304` skips it.
- With `tslua.so` loaded, Traffic Server sends no validators with a reply that it is compressing.
- Each record goes to two more intakes before its purge is acknowledged, which adds bytes between intakes but no round trip. On a crowded machine it slowed acknowledgements by 10 to 20 ms at the median, and more at p95. If the links cannot carry the text, large requests get 503.
- A publisher under a reused ID loses the receipts of its purges from before the upgrade. The history still has them.
- While too few intakes are in touch to outvote a wrong wall clock, tokens that expire within its error get 503.

## 0.5.1

### Fixed

**Purges and tokens**

- A stolen server can no longer forge purges, since intakes sign them.
- A lower log limit, a full or damaged log or a restart could lose the second purge of `again_after_s`, and receipts could say
  `covers: both` early. Second purges no longer wait behind other publishers'.
- A hard purge could act as a soft one after a clock step or a restart, and one that former intakes took in a split could be lost.
- A revoked token could work again after disks were emptied or put back. A revocation could miss a token's descendants,
  and a restored network could not revoke a stopped token.
- A first file on new machines passed for a new network's, however old its keys were.
- `publisher push --force` could leave a revoked token working, and then keep the intakes from starting.
- A publisher could choose a token's text, and so take in others' purges.
- Some `PURGE` and `BAN` requests, CSV files and tags with `$` or non-ASCII letters got 200 and missed their pages. Some patterns emptied a host.
- A scoped token could read reasons and tags outside its scope, and a new publisher a former one's receipts.
- A relayed `BAN` could lose its tags and purge everything. Keys that a vendor's client had altered missed their pages, as did
  an unlisted `www.` host in Varnish, nginx and Traffic Server.
- One intake's wrong wall clock made tokens expire early or late.
- One publisher's connections, or a large publisher's tokens and refused purges, could stall the others' purges. A
  publisher with thousands of hosts could not make a token.
- `larkspur purge` could not finish a long list on a slow link or under a low rate.
- Jitter made a burst late, and a server could stay unconfirmed long after heavy loss.

**Intakes and commands**

- Intakes stayed down after a full disk had room again, and a new disk could discard the log that it had copied.
- An intake on an empty disk could not recover while its direct links were cut.
- A server could skip a hard purge after a fork, or after every intake was put back.
- A removed intake could take its successor's place, and an added one refused a removed one's address.
- A reboot among slow intakes, an agent's restart after a split, an intake's old disk or the loss of most disks could cost every copy.
- A command could overwrite a backup that had changes which the intakes had lost.
- `done` could come early in a live upgrade from 0.1.0. A release build now stops or refuses if it breaks a safety rule.
- An edge that joined with `--ca` passed no `PURGE` on, and `check` overlooked a missing `origin_ca`.

**Changes to the publishers**

- A repeated request could undo a later change, and `POST /v1/changes` ignored `If-Match`.
- "In force" and `done` could come early: for an empty batch or a repeated removal, under serve-stale, and after a restore.
- A built-in edge could ask a former origin after the change was done.
- A change of origin waited 75 minutes for servers that had stopped cleanly, moved or got new keys.
  `larkspur node give-up` now ends the wait for one that is off.
- A cut-off built-in edge answered 503 after a clock step or a crash.
- A server that could only send held up every `wait=connected`, and a drained one passed its health check after a restart.

**The history, `explain` and the status**

- The loss of one intake could cost the history half of a burst, or all that it took while its links to the others were cut.
  A power cut or a wrong clock could cost records too.
- The history left out purges that took effect after a 503, and a purge of everything in the middle of a stream.
  The audit record had refused changes of intakes.
- `explain` could deny a purge after a burst or among many tags, and blame the origin for an older copy. It could crash an intake while another was added.
- Restarted intakes forgot a cut-off city. A server that has long been silent now shows as missing, with the alert `LarkspurServersMissing`.
- The live page was wrong about 503s, stale pages, late purges and dead servers. An intake with no majority now says "not known".

**Caches**

- Under serve-stale, Varnish could give a reader another's page.
- A cache that had lost its module could go unreported, and receipts stopped waiting for it when its agent fell silent.
- Purges missed a cache behind another that renamed pages, an nginx page whose `larkspur_url` had a scheme, and copies
  from 0.4.0 after 64 reboots. A hidden variant could come back.
- Traffic Server could serve a purged page when its origin failed, mix two versions in a download, answer 304 for a
  page with a purged part, and run rules and transforms twice behind a shield. Purges of `//page` and `/page;?q` missed.
- Traffic Server could crash when a stale copy passed a transform while another reader was fetching it.
- A reader's `Connection` header could decide what a shield's child stored. A shield served children of another backend.
- A cut-off server could keep a hard-purged page whose `ETag` had not changed.
- The built-in edge could answer 304 for a changed private page, or keep a page that a `POST` had changed.
- One client's unread replies or unfinished uploads, or one hung origin, could get everyone refused.
- Purges missed nginx's default queries and escaped `X-Accel-Redirect`s, some spellings of hosts in Varnish, and tags in trailers.
- A revoked shield could go on feeding its children.
- An error, or a reply that was meant for one reader, could cost everyone the copy that serve-stale needs.
- Varnish could end a broken-off body as if it were whole. nginx gave 412 for a cached `POST`, and broke WebSockets behind a shield.
- A full tmpfs stalled the agent, and its absence from a busy cache cost unrelated pages.
- The built-in edge could outgrow `memory_mib`. It would not start on a read-only disk, and its readers waited for a slow one.
- At the built-in edge, one reader's pause, hang-up or `If-Match` could reach the others. A broken certificate replaced a
  good one, and one broken folder slowed its siblings. An origin with slow pages stayed throttled long after it had recovered.
- The built-in edge broke one-time links that were read in ranges, could cut a range twice, and refetched large files for each range.
- A shield never regained a page that only its children had. A few busy edges could let an overloaded origin's queue grow again.
- Children answered 503 when only their shield could not reach the origin.

### What the fixes cost

- **An unconfirmed server fetches whole pages,** where it used to revalidate. A sweep can be followed by up to four more.
  Damage to the same frames in most logs now brings those sweeps too.
- **If a majority needs a rebooted intake while others are missing, every token gets 503** until they return or you run
  `larkspur intakes give-up`. Hits go on. After most disks were emptied or put back, tokens wait for `publisher approve`.
- Signatures take [processor time and bandwidth](figures-before-0.6.0.md#the-cost-of-signatures), and 1.3 MB in each process.
- **A new network that first starts over a day after `init`, with a token in its file, waits for `publisher approve`.**
- After a fork, a server may apply a stream's purges again, and so fetch later copies of their pages. One that
  has had only one lease empties its cache.
- A machine that dies while its cache is unguarded holds every receipt until it returns or is revoked.
- **After a restore or lost changes, no receipt is done for 80 minutes,** unless you [release them](../docs/operators/backup.md#release-the-receipts).
- After a power cut, a built-in edge revalidates each copy on its disk once. With `memory_mib` under 512 it remembers fewer purges.
- Beside an intake that is heard but does not answer, a bare majority's hits return within 14 s, where it was 7.
  An intake that is migrated live recovers as after a reboot.
- A server's stop takes 5 s if no majority answers its goodbye. A built-in edge that is down for over 8 s in a split still answers 503.
- The history syncs each commit, and a graceful stop waits up to 10 s for its copy. After a stop of over an hour, its records
  stay until the intakes have run for one retention.
- Varnish fetches whole pages if `vcl_backend_response` makes a header from its own value and never reads `beresp.was_304`.
- A server that is retired without a clean stop shows as missing until you run `larkspur node give-up` for it.
- After every intake has rebooted, tokens wait 1 s more. A drained server takes a new name only after `node drain --unlisted`.
- While an HTTP port is full, each connection ends with its reply.
- An agent's checkpoints may take a tenth of a core. A built-in edge loads every host's certificate at its start.
- Under serve-stale, a silent server delays a host's move, a lower setting and `node revoke` by 1.1 times the setting.
- One address, even a load balancer's, gets a third of an edge's room for slow uploads and unread replies. Those get
  three quarters of a publisher's share, beyond which some are refused or cut off.
- A full built-in edge of over 128 MiB keeps 10 MiB and a sixteenth of `memory_mib` free. A large body can wait 0.5 s for room.
- While a body of no stated length arrives, a `HEAD` or a conditional read may wait 2 s, get a 200 or go to the origin.
- Traffic Server's `open_write_fail_action` and `max_open_write_retries` no longer apply to a refused copy or a fetch's transform.
- In Traffic Server, a transform's output has no validators unless it is only compressed or a range. It is not stored
  under a cache generation. A purge cuts off a sliced download that has no validators.
