# Leads after 0.5.0

The models that tested and fixed 0.5.0 left these leads on lost data and wrong answers. None was followed up, and later fixes may have closed some.
Bugs that were shown are in the [known issues](../docs/known-issues.md).

## Seen, mostly once, with no script

Wrong pages:

- One gzip read at Varnish had an unknown body. Trying it [found a bug](bugs/varnish-ended-an-unzipped-body-as-if-whole.md), now fixed.

Lost data and false reports:

- nginx loses copies from the 40 s before a power cut. Plain nginx was not compared.
- An upgrade from 0.4.0 with one of three intakes dead freezes the publishers, and so revocations.
- In the promises' phase `lose_every_disk`, two purges that were in flight at the wipe got 404, which failed `right-reply`. Three more runs had none, and by reading the checker was to blame.
- A receipt stayed at `covers: first` for over 200 s, after one intake's disk was replaced and the other two lost power.
- One run of a burst with jitter, on a busy machine, reported a purge that some server never applied. [Three more](hard-purges-stay-hard.md#two-leads) did not.
- In two scripted runs with unsigned chunks, a server with a long backlog stalled when it could reach only its own city.

## From reading

- A repeated `PUT /v1/table` loses `bars_edges`. One try showed no harm.
- An intake may take part of a first file that has no `revision` and is copied slowly.
- New keys may undo a drain, which goes by the enrolled name. `node drain --city` drains only one of two spellings.
- A short-lived 404 with no `Vary` makes Varnish drop all variants.

## Left by the fixes

- Beside a 0.5.0 module with over 16 sockets, an unguarded program that shares a named address goes unseen.
- A lingering 0.4.0 edge may ask a former origin after `done`.
- A former publisher's ID gets a receipt with no keys once the record has expired or is out of reach.
- The model checker has no rule for shields' labels.
- A scoped token gets 403 for a listed URL that has its host as a folder. Writing the dots as `%2E` avoids it.

## Not tried by the testers of the fixes

| Part | Cases |
|---|---|
| Intakes | Losing one during a burst of history; restores with cut-off edges; changes of intakes with lost disks; clock steps in a running process; frozen machines |
| Built-in edge | Tags that a 304 adds, across a restart; further disk faults after a `POST`; shield and child of different releases; labels during a rekey |
| Traffic Server | Lua transforms; real ESI templates; tags of followed redirects |
| Varnish and nginx | Labelled VCL; Unix sockets; FastCGI; nginx's `USR2`; 0.4.0's copies after 64 reboots |
| Clients | The real Cloudflare and Wagtail clients; the command's sheets |

## From the latest testers and fixers

- A restore from a file that was never pulled could be told from a new network by a date of creation in `secrets.toml`. Keys over a day old would then need an approval. A draft was never built.
- Two benchmarks of `tests/caches` had 1 and 10 violations of `no-over-purge` at a load of 180, and passed alone.
- With `compress.so` and aborted reads, Traffic Server stalls for over 30 s, and its descriptors climb.
- Traffic Server drops a chunked page whose first reader gets 412. One that is named as a shield is still passed over.
- A 416 at nginx loses a swept copy. nginx over-purges about 4% of queries that have their own key.
- An upgrade of a 0.5.0 network that had lately been restored held receipts until `node give-up --unlisted`.
- An intake that returns to a bare majority still waits for origin leases that have ended.
- The faults of `wiped-after-split.toml` failed `no-over-purge` in 3 of 8 seeds, before lost disks came to sweep.
