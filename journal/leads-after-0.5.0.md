# Leads after 0.5.0

The models that tested and fixed 0.5.0 left these leads on lost data and wrong answers. None was followed up, and later fixes may have closed some.
Bugs that were shown are in the [known issues](../docs/known-issues.md).

## Seen, mostly once, with no script

Purges that miss, or purge too much:

- `BAN /` with `xkey: a` and `Connection: xkey` purges everything when the edge or Varnish relays it.
- Partial tag patterns (`_17(,|$)`, `,product`, `/api/books/`) pass as whole tags. `PURGEKEYS` reads `X-Cache-Tags: post(1)` as `post1`.
- `ab` misses `X-LiteSpeed-Tag: public:ab`, and `pageId_8` misses `TYPO3-Pid: 7, 8`.
- A URL misses if it ends in a curly quote or, through the command, in a no-break space.
- The edge relays `PURGE /a?x=1&#038;y=2` only up to the `#`.
- A CSV with no heading, a quote, and `;` in each URL is split there. An unquoted `/Paris, France` loses its space.
- With `www_alias` and only the bare host listed, `www.` stays old in Varnish and nginx.
- Client SDKs alter keys, which then miss: a backslash in a tag (npm), `#` in a tag (npm and PyPI), a bare `%` beside an escape (PyPI).

Wrong pages:

- One gzip read at Varnish had an unknown body. The harness may be to blame.

Lost data and false reports:

- A power cut to both keepers of the history loses about 30 s of it. SQLite runs with `synchronous = NORMAL`.
- nginx loses copies from the 40 s before a power cut. Plain nginx was not compared.
- An upgrade from 0.4.0 with one of three intakes dead freezes the publishers, and so revocations.
- The history reports gaps that are not there after an intake's clean replacement, or before an added one starts.
- In the promises' phase `lose_every_disk`, two purges that were in flight at the wipe got 404, which failed `right-reply`. The checker may be to blame.
- A receipt stayed at `covers: first` for over 200 s, after one intake's disk was replaced and the other two lost power.
- One run of a burst with jitter, on a busy machine, reported a purge that some server never applied.
- In two scripted runs with unsigned chunks, a server with a long backlog stalled when it could reach only its own city.

## From reading

- A repeated `PUT /v1/table` loses `bars_edges`. One try showed no harm.
- An intake may take part of a first file that has no `revision` and is copied slowly.
- New keys may undo a drain, which goes by the enrolled name. `node drain --city` drains only one of two spellings.
- A short-lived 404 with no `Vary` makes Varnish drop all variants.

## Left by the fixes

- Beside a 0.5.0 module with over 16 sockets, an unguarded program that shares a named address goes unseen.
- A lingering 0.4.0 edge may ask a former origin after `done`.
- nginx does not check a reply that `proxy_next_upstream` discards. Without `proxy_cache`, it does not check a consumed reply against `larkspur_url`.
- If a Traffic Server's very first `ts.fetch` follows the head of a compressed or shield-bypassed reply, that reply has had validators.
- A former publisher's ID gets a receipt with no keys once the record has expired or is out of reach.
- A scoped token gets 403 for a listed URL that has its host as a folder. Writing the dots as `%2E` avoids it.
- The simulator's cache still gets 304s while unconfirmed, and the model checker has no rule for validators or shields' labels.

## Not tried by the testers of the fixes

| Part | Cases |
|---|---|
| Intakes | Losing one during a burst of history; restores with cut-off edges; changes of intakes with lost disks; clock steps in a running process; frozen machines |
| Built-in edge | Tags that a 304 adds, across a restart; further disk faults after a `POST`; shield and child of different releases; labels during a rekey |
| Traffic Server | Lua transforms; real ESI templates; tags of followed redirects |
| Varnish and nginx | Labelled VCL; Unix sockets; FastCGI; nginx's `USR2`; 0.4.0's copies after 64 reboots |
| Clients | The real Cloudflare and Wagtail clients; the command's sheets |
