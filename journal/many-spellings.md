# One copy, many spellings

Partly replaced by [A hundred million objects](a-hundred-million-objects.md): the gate's tables.

**Problem.** A copy had only the keys of the request that filled it. Where a config folds hosts or queries, a purge of another reader's URL matched
nothing, and its receipt said `done`. A copy that a monitor had filled by IP address survived even `all`. Of 14 tests in `tests/caches/test_varnish.py`
that were new or changed with this, 13 fail on 0.2.0.

## Judging a key that the copy lacks

All but the last were weighed on paper.

| Way | Why not |
|---|---|
| Read the cache key, and guess which URLs share it | nginx did, and a substring fooled it. VCL cannot be read at all |
| Index each new spelling, and check the copy once | An origin request and a slot for every random query |
| A Bloom filter of times | With four million cells and two hashes, a page with 1,000 random queries a second meets a false match every 1.4 s at 40,000 purges a second. It writes two cache lines a purge |
| A second fingerprint with each URL purge, for "some query of this path" | Exact for queries, however long the flood. But it doubles those purges, old logs lack it, and it does nothing for hosts or case |
| **A set-associative ledger** | Seven entries of 24 bits of key and 40 of time in a cache line, and the date of the last that was given up. It is exact until it forgets |

The oldest entry of a full bucket would do as that date, but a reader that is preempted between two words can then miss both the entry and its cover. So the date has a word of its own, written first and read last.

A doubt costs the body, and not just a revalidation. A forgotten purge may have been hard, and a hard purge must work when the `ETag` is stuck. Soft purges count as hard
there too. That leaves one date for each key, and lets a 304 never add spellings, so a stamp cannot grow under random queries.

The stamp has a digest of the request that filled it. A reader with the same request skips all this.

## Tiers

A child can refill from its shield's old copy *after* a purge, by another spelling. Its stamp is then newer than the purge. So the label gives the age of the shield's body, and
the child judges other spellings by that.

My first plan gave shields a ledger too. That needs one in the built-in edge. Worse, a child whose ledger is younger than its shield's would ask again on every read, and always get the same old copy.
Instead the demand says how long the child has been clean of purges of its keys, and a copy that lacks one of them must be newer than that. It rests on the shield's clock running.
A clock-free form would put the shield's positions in every stamp, and was not built.

## Several publishers, one object

A tag's fingerprint depends on its publisher, so a copy is refetched for a reader of another. Hosts that share an object then refetched it in turn for ever. Now the new copy keeps
up to 16 of the old one's publishers.

## Knowing that a cache asks

| Way | Verdict |
|---|---|
| The agent probes the cache over HTTP | Needs its address, and misses a subroutine that returns early for some URLs |
| A heartbeat in the file | Needs a timeout, which flickers on a starved machine and lags a reload |
| **A shared lock on the file** | The kernel ends it with the process, and not before |

VCL that skips the include runs none of the module. So a guarded lookup salts its hash, and only its fetch is stamped. Any other lookup can then find only unstamped objects, and
Varnish reports each object that enters. Killing those would make every answer right, but a rollback to an old VCL would then stop all caching, so they are reported.

A cache that starts without the module is [told from a dead one by its sockets](dead-or-unguarded.md).

## Cost

Instructions for a Varnish 7.1 hit, by callgrind, without the kernel:

| | The URL that filled the copy | Another query, which VCL drops |
|---|---|---|
| Varnish alone | 77,300 | 79,800 |
| 0.2.0 | 88,300 | 90,600 |
| With the ledger | 89,900 | 100,500 |
| The stamp removed without `http_Unset`, and `Larkspur-Edge` at the fetch | 87,900 | 98,400 |
| `const-hex` for the stamp | about 87,300 | |

The last is the decoder's gain of 600 in a run that also joined the request into one buffer for its digest. That lost 200, and was dropped.

Fewer instructions did not make it faster. On a quiet machine with a million pages under 40,000 purges a second, 0.2.0 kept 87.6, 88.5 and 89.7% of Varnish's own hits, and
9121061 kept 85.9, 86.3 and 87.9%. That build also has new leases and dating in its agent, which shares the cache's cores, and I did not part the two. The goal of 90% is missed.

## Public VCLs

Eight, with only their backends and ACLs changed: Mattias Geniar's template, Shopware 6.7 and 6.8, Drupal VM, Bagisto, eZ Platform, FOSHttpCache and one that drops `www.`. Each had 60 rounds
of random spellings and a purge of any kind. No read was old, and each passed a `PURGE` to the intake.

## What went wrong

- The config generator found a stale hit that I had argued away. A child's copy carried `www` keys, another reader revalidated it, and the shield said 304 without knowing of them.
  A shield's 304 now answers only for keys in the demand or the label. Rereading that code showed a second: a dead renewal dated its old body by the 304.
- The module banned all objects when its first VCL became active, in case some were from before it. On a busy machine that came late and took the first guarded copies. A Varnish that is starting now skips it.
- A hit-for-pass marker also has the flag of a hit-for-miss one, so my first version never judged it.
- A ban with `!~` does not match a missing header, so unstamped objects are banned by age.
- Tags that `vcl_backend_response` sets needed a second call by the operator. A fetch filter that reads no bytes now stamps after all VCL has run. Varnish opens none for a 304.

## Cheaper hits

Instructions by `benchmarks/cache-hits/run BIN instructions`, for the filler's URL and then for an ignored query.

| | nginx | Varnish |
|---|---|---|
| 0.2.0 | 26,448 and 26,598 | 89,028 and 89,716 |
| Every key of another spelling hashed | 26,711 and 31,528 | 88,638 and 97,113 |
| A digest of the request without its queries, and the edge's name copied in words | 26,532 and 28,657 | 88,468 and 91,106 |
| One write to the hasher for each key, and no sorting of a lone parameter | 26,394 and 28,007 | 88,103 and 89,853 |

If only the query differs, two keys can: the URL's and that of any query. The floor is their two hashes and two reads of the ledger, about 550 instructions, and spelling the URL takes about 900 more.
The last row also had a hand-filled stamp, which saved under 100 and was dropped.

The time of a Varnish hit went to memory instead. These are percent of a hit, from one `perf` profile each at 400,000 pages on a busy machine, scaled by the kernel's share.

| | Before | After | Change |
|---|---|---|---|
| Reading the index | 1.8 | 0.9 | Huge pages. `MADV_COLLAPSE` needs no setting, as I had thought it would, but only an aligned mapping |
| Walking the object's headers | 1.1 | 0.2 | Prefetching them all at once |
