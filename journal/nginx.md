# Every way in which nginx keeps a reply

**Problem.** With no fault at all, a receipt said `done` and nginx served the old page. The tests in `tests/caches/test_nginx_*.py` were written first,
and 50 of its first 60 tests failed on 0.2.0. Two of those only lacked a new directive, and 18 repeat others for uwsgi and SCGI.
`tests/caches/generate.py` passed 4 of 40 cases there.

The causes were of three kinds. The module knew a request by one URL. nginx keeps some things where no stamp is. And a 304 could not change a stamp.

## A request's names

nginx clears a module's context at each internal redirect, so the names lie in a variable's slot, and handlers in both rewrite phases add to them.
They return at once for a request that has not been rewritten. A subrequest also answers to its page's URL, since a config can make a whole page of
one by `$request_uri`. The price is that purging a page fetches its fragments again.

Judging by the reader's URL is not enough where every reader asks for `/app.css?v=1`, the key ignores the query, and the publisher purges `/app.css`.

| Way | Result |
|---|---|
| Look for the query's text in the key (0.2.0) | Missed `/v2/app.css?v2`, and purged `?q=1` under a key with `$arg_q` |
| Always stamp the bare path | Not built: a purge of `/search` would remove every search |
| **Have nginx make the key again without the query** | Right for plain keys, `$arg_` and `map`. It runs only on a fetch |

A `set` cannot be run again, so its value is kept. A key that is built by `set` from part of the query, with no `?` in it, is therefore also purged by its bare path.
That costs a fetch, never a wrong answer.

## A 304

nginx stores the origin's own bytes, which may be FastCGI records or HPACK, and after a 304 it rewrites only its own header. So the stamp stayed
old, a soft purge had to fetch the body, and a new tag was lost. Only the last row was built.

| Way | Why not |
|---|---|
| Drop the copy if the 304 adds a tag | A soft purge still costs the body, and late purges arrive as soft ones |
| Write a new file | Copies the body in the worker's loop, for every read in an outage |
| **Rewrite a note in place, with 512 spare bytes** | It needs a checksum against a torn read, which cost 232 instructions a hit before its loop was unrolled |

The note also holds the header lines that differ from the stored ones. Without them a soft purge would leave the old `Cache-Control`, and the outside
checker, which dates a reply by its headers, would call it stale. A 304 with a cookie, or under `proxy_no_cache`, changes only its own reader's reply.

Forcing `proxy_cache_revalidate` on had a trap. A config may send the reader's `If-None-Match`, and nginx would take a 304 to that for the copy's.
The module looks whether `$upstream_cache_etag` was used in the request.

## Waiting

0.2.0 deleted a purged file, so that `proxy_cache_lock` took the page for new. A copy that is to be revalidated must stay. Hiding its node does not work, since
for its first minute nginx opens files that it has no node for. So the module parks the request itself. Origin requests for 12,000 reads of ten pages,
with no majority of intakes and an nginx shield (`benchmarks/cache-hits/run BIN shields --cache nginx`, one run each):

| | Requests | Median read |
|---|---|---|
| 0.2.0 | 12,000 | |
| Readers of a refused copy wait for the lock | 6,938 | 12 ms |
| The shield also gathers its children for up to 50 ms, as Varnish does | 1,213 | 69 ms |

## What has no stamp

nginx keeps its own 502 in a node in shared memory, and answers from it before any callback. Judging it would take a second lookup under the zone's lock on
every hit. So it is not kept. `proxy_store` is refused, since its files are served as static ones. To keep an overtaken fetch from displacing a newer copy, the module
puts the file in place itself. Checking when the headers come would have missed a fetch that is slow in its body.

## The cost

Instructions for a hit, by `benchmarks/cache-hits/run BIN instructions`. nginx alone takes 22,600. The kernel's share, which now reads 512 more bytes, was not measured.

| | The filler's URL | A query that the key ignores |
|---|---|---|
| 0.2.0 | 26,438 | 26,602 |
| As first written | 27,333 | 32,388 |
| One pass over the reply's headers, and an unrolled checksum | 27,192 | 32,209 |
| A cheaper parse of the stamp | 26,662 | 31,502 |

So a usual hit costs 0.8% more. One by another spelling costs 18% more, most of it in hashing that reader's keys, which 0.2.0 never looked at.

## The generator

Its model is one rule, and knows nothing of which spellings share a copy. The first 80 cases passed, and 6 of the next 300 failed:

| Seeds | Cause |
|---|---|
| 1178, 1206, 1255 | A stale hit. A reader of another host revalidated a soft-purged copy through a shield that did not know the copy's keys, and the 304 cleared the purge for all |
| 1156 | The Varnish module emptied its cache once at its start, and under load did so late |
| 1162 | The model's. A page that changes with no purge can end a sliced download, as in nginx alone |
| 1280 | The model's. It forgot that the child had moved the URL under `/app` before the shield saw it |

Five of the 300 after that failed. Four were the model's. Seed 785062962 was a stale reply: a child renamed `Host`, so its shield read no tags for the publisher.
Such a shield is passed over, but the label of an assembled page skipped that test. It now names its publishers too.

## Other people's configs

Four public configs ran with their addresses changed to loopback and their TLS, resolvers and rate limits taken out. Each URL was filled under three spellings, and
purged in five ways, hard and soft.

| Config | Stale on 0.2.0 | Now |
|---|---|---|
| `lancachenet/monolithic`: slices, with no query in the key | 0 of 60 | 0 |
| `engintron/engintron`: `try_files`, two zones, `open_file_cache` | 0 of 120 | 0 |
| `spinupwp/wordpress-nginx`: `fastcgi_cache` behind `index.php` | 60 of 60 | 0 |
| `perusio/drupal-with-nginx`: `fastcgi_cache` in a named location | 59 of 60 | 0 |

The first showed a wrong guess of mine. I had ended any download whose slices differed in a validator, and that config hides `ETag` so that slices
from different mirrors can be joined. A hidden validator is now left alone.

## Slices with no validator

Three ways of mixing two versions were reproduced: an old first slice, old later ones, and a purge in mid-download. An `ETag` made of a file's time did the same.
Two origin requests can always straddle a change, so no rule is whole. This one uses what purges show: a later slice must be no older than the first, and a download ends if either is purged.
Ending every download at a purge would be simpler, but a purge of everything would then cut off files that have not changed. So a trusted validator still decides.
