# Guarding Traffic Server

Larkspur could not purge Apache Traffic Server. The plugin in `modules/trafficserver` translates its hooks into the calls of `larkspur-policy`.
All of this is about Debian 12's package, which is named 9.2.5 and calls itself 9.2.9. The source was read at the tag 9.2.9.

## What the hooks promise

"Tried" means that one of `tests/caches/test_trafficserver_*.py` or a shared suite shows it on the real program. A build with nine of the guards taken out
failed a test for each of them.

| Fact | So the plugin | Tried |
|---|---|---|
| Global hooks run in the order of `plugin.config`, and then the transaction's. A global hook can still add one of those for the same step | Must be first in the file. It then sees each message before and after all others | Yes |
| `CACHE_LOOKUP_COMPLETE` precedes every use of a copy, also of one that is still being written | Judges there, and needs nothing for read-while-writer | Yes |
| It runs again for each followed redirect, and after a failure to get the write lock | Judges anew, and keeps the first fetch's date | The first |
| `esi` and `compress` add their transform at that hook if the copy is fresh. Lua can make a stale copy fresh | Sets the status both first and last | Yes |
| A failed connection or lookup of a name, a server marked down, failed parents, a 5xx and a lost write lock can each serve a stale copy. All of them ask `is_stale_cache_response_returnable`, and no hook runs after most | Sets `max_stale_age` to -1 for the transaction, which closes them all, and judges the copy again at its delivery | Yes |
| A stale hit keeps a reader's validators if the request has `Authorization` or `Range` | Leaves only the copy's own | Yes |
| A 304 that may not be stored is answered with the copy, even if the request had no validator | Answers 502 | Yes |
| A 304's lines replace the copy's, and any reply that cannot be stored deletes the copy, unless a plugin forbade storing | Puts the new stamp on the 304, and forbids storing a failure | Yes |
| A reader of a page that has a writer waits, even if an old copy is there. If it gives up, it has a miss | Cannot serve stale during a revalidation | Yes |
| A reply from a plugin's intercept has no socket | Stores none of those | Yes |
| The timeout is read as a request is sent, and again at the reply's first byte | Changes it in between, from a timer, so that a shield gets 5 s for that byte alone | Yes |
| No parent is asked for a URL whose host is `127.0.0.1`, and a parent is reached by the URL's scheme | Changes both for each server. Only with the pristine host is the cache key safe from that | Yes |
| The directory is saved by a timer, and not on SIGTERM | Can do nothing. The restart tests wait for a save | Yes: 384 of 1,080 copies were left |

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| A purged copy | A stale hit with no validators, which the reply replaces | A miss. By the source, the reply would be a further alternate beside the old copy |
| From a shield to the origin | Both are parents, by `TSHttpTxnResponseActionSet` | Its own "go direct". By the source, that asks again for the write lock which it holds, and so stores nothing |
| `Surrogate-Capability` in the key | The cache generation | The key's URL, which `cachekey` and `cache_range_requests` want for themselves |
| Bindings | 180 written lines. The build asserts the constants against the header, and only the tests check the signatures | bindgen, with which the workspace could not lint the plugin without Traffic Server's headers |
| `stale-if-error` | Its own fallback, opened at the lookup. Readers then share a failure for a second | A redirect to the same URL, whose lookup waits for the transaction's own write lock |

Two readers can find a copy before either has its lock. The loser asks the origin with no validator, unless it waits for the lock. These are single runs on a loaded machine, of
`larkspur outage cut-off --cache trafficserver --servers 4 --reads 1000 --capacity 166 --pages 7000 --shield lima-0`.

| The loser waits | p99 in the overload | p99 afterwards | Errors with `--serve-stale-s 300` |
|---|---|---|---|
| 2 s | 2.5 s | 1.7 s | 1.2% |
| 0.2 s, as it now does | 1.0 s | 0.25 s | |
| 1 s, and is then judged again, as it now is under that setting | 1.1 s | 0.9 s | 0.5% |

Three later runs of the last row had 0.1 to 0.4% of errors. In one, each read's lookups were logged: 716 reads used up the wait, and all 13 errors were among those.
By the source, readers who waited for one revalidation all find the copy at once, and then each needs a turn at the lock. None can use another's turn, since
`TSHttpTxnRedoCacheLookup` works only after a miss. So this is still a known issue. These cures were rejected unbuilt.

| Cure | Why not |
|---|---|
| Wait for the lock without end | A busy page's queue would grow without end |
| Force a miss, with `open_write_fail_action` 5, which looks up again | A reader who then does get the lock has no copy to fall back on |
| Serve the old copy once the wait is over | The origin may not have failed |
| Redirect a reader who had no lock to its own URL, after the failure | Traffic Server aborts if a plugin redirects a transaction that has a transform, and nothing shows one in time |

## Wrong guesses

- `compress` adds its hook for the reply each time that a request is sent, so a shield's refusal seemed sure to compress twice. But a hook is added only once. The counter
  written for that left such replies unstamped, which a test found.
- Not storing `combo_handler`'s reply seemed enough. It still served an old part after a purge of that part's tag, so it is refused.
- `esi` stored no template under the plugin. It also crashed without it: Debian's build never initialises its options. The tests have `malloc` return zeros.
- A torn checkpoint kept its copies under Traffic Server and not under nginx. The test was just slower, so the file held an earlier save. nginx did the same with a pause.

## Old pages that ordinary configs showed

Random readers and purges on 36 configs found one of these, and cases aimed from the source found the rest. Each has a test that fails without its change.

| With | What was served | Now |
|---|---|---|
| `esi` and `compress` | The assembled page, which `compress` had asked to store | Only the template is stored |
| `slice --remap-host` | Slices under a host with no publisher | The reader's URL goes with the request that the plugin takes. Only internal requests may name one |
| A relative `src` without the pristine host | The same, for fragments | The reader's host goes along. Storing nothing without a publisher would have cost other sites their hits |
| A followed `Location: /new` without the pristine host | The target, whose URL had only the origin's host | It counts under the reader's too |
| `Authorization`, or a forced miss | A copy that a newer one had hidden, once that was purged and deleted | It is dropped as the newer is stored |
| A hard purge while a reader waits for a failing origin | The fallback that was chosen at the lookup | It is judged again at delivery |
| `stale-while-revalidate` and `cache_range_requests` | The old range until the cap, since the refresh lacked `Range` | A copy gets one refresh, and then a reader revalidates it |

A review of those changes showed that each held for its own case, and not for the next one. The class `Names` has the tests.

| With | What was served | Now |
|---|---|---|
| An origin's host that is the publisher's too | A relative fragment, since the reader's host only stood in for one with no publisher | A forwarded host counts unless it would bring in a second publisher. Counting all would let a reader give one publisher's copy to another |
| `X-Forwarded-Host` with `cachekey`; two hosts with one key | A copy that had the key's query only under its filler's `Host` | That query is one of each reader's names, so a hit with a query reads its key |
| A reader's own `Larkspur-Reader` | A fragment, since `esi` copied the header into an internal request | It is removed on arrival |

## Four rules in place of the cases

Two rounds of such fixes left four known old pages, in three families. Each fix had guessed at something that a transaction does not show: whether the next server is a
cache, which hosts share a key, or what a script does. These rules use only what it does show.

### Only the first guarded cache keeps a page

A child used to store nothing from a guarded parent, and told it the reader's hosts and paths in two headers. That needed a guess of which server is a parent. Any reader could
send those headers, so they could name no second publisher, and still forced refetches. And the child lost all its hits.

Varnish and nginx were expected to show the way, but do not. They too store nothing from a guarded backend, which keeps the page under the URL that it was asked for.

| Option | Verdict |
|---|---|
| Sign the reader's names, and send them to every server | Origins would see the queries that a config strips, and the child would still have no hits |
| Send a demand, which every module refuses | There is no other way to the origin |
| A plain mark, on which the parent only relays | Any reader could pass the cache, and read tags |
| **That mark, signed with the publisher's key over the URL** | The child keeps the page with its tags, and the parent keeps nothing. An origin can replay a mark, for its own page only |

Safety does not rest on the mark. A reply says whether a guarded cache had a part in it. If one had, and was not asked for the reader's URL, the reader gets 502. That covers
Varnish and nginx, which ignore the mark, and a script that turns the cache on again.

A rule with shields sends no mark. It names the origin itself, which must get no header of the tiers.

The first version took `Host` for the host that was asked for. A parent that is a proxy goes by the URL's, so an existing test showed an old page.

### A copy carries the paths that only its fetch has seen

A redirect's target, and a path that is rewritten after the lookup, counted only under the filler's hosts. They are now stored with the copy, and each reader judges them under its own.
Storing no such reply would have been as safe, and cost those configs every hit.

### A transform's output is stored only if no page of this cache can be in it

The script's text used to be searched for `ts.fetch`. By the source, no call lists a reply's transforms: `TSHttpTxnHookRegisteredFor` needs a handler that `tslua.so` and `compress.so` do not export.
`TSHttpTxnTransformRespGet` says at delivery that there is some transform. Storing its output can then still be stopped, but it is too late to store its input.

| Option | Verdict |
|---|---|
| Always store the input | A transform that is added only on a miss would be missing from hits, and `compress` would run on each hit |
| Never store an output | Readers of `compress` would have no hits |
| **Watch the internal requests** | A plugin gets another page only by one of those. Configs that make none store what they always did |

`esi`, `slice` and `background_fetch` copy the reader's request, so a header ties theirs to its transaction. Lua's `ts.fetch` is tied to none, and counts against all that are open. So on a busy
server that fetches publishers' pages in that way, `compress` stores little unless it has `cache false`. A part that comes once the output is being stored drops that copy.
A `ts.fetch` inside the transform itself aborted Traffic Server in two starts of three with the plugin, and in one of three without it, so the test makes it from another transaction.

### Every copy has a key by which its own server can drop it

A forced miss stores its reply in front of a live copy, which comes back once a purge has removed the new one. Purging the URLs that the old copy might have had needed a guess, and
a fallback when that failed. Now each copy carries a key made of its cache key, as only variants did. That costs it one index entry, and also serves the rule above.

## What random configs then found

`tests/caches/generate.py --caches trafficserver` draws Lua rewrites and keys, ESI, followed redirects, a parent and a shield. Four of its first 100 seeds failed, from two older bugs.
Each now has a test that fails without its fix.

| With | What happened | Cause |
|---|---|---|
| A soft purge of a page behind a followed redirect | Its readers hung, and it was never stored again | The plugin's wait for the write lock left retries, with which Traffic Server locked the target too and lost its first lock |
| A followed redirect in a rule with a shield | A purge of the redirect's tag left the page old | Each request that passed over the shield forgot the earlier replies' tags |

Three of the next 150 had a needless fetch, and passed alone. All had folded the host, so cases beside one agent had equal cache keys, and dropped each other's older copies.

## What a hit costs

The guess was that the gate's check would be most of the cost. It is 5,000 instructions of 56,000. Debian's build runs `mime_hdr_sanity_check` over a whole head twice
for each line that is added, and each stored line takes part in about nine such checks.

| Build | Instructions a hit, by callgrind |
|---|---|
| No plugin | 113,700 |
| The stamp and tags in lines of their own, and three lines added at delivery | 169,900 |
| Those three lines stored with the copy, the stamp and tags in one of them, and only their values changed at delivery | 145,500 |

**The goal of 95% of its own hits is missed.** These are medians of nine runs of 2 s, by `benchmarks/cache-hits/run BINARY agent --pages 20000 --cores 2` at ac2346e0, which has the trials.
All but the first row have 40,000 purges a second, and include the agent, which was a development build. The machine's load was over 100, so rates were of no use, and only CPU time is given.

| Build | µs of CPU a hit | Hits for the same CPU |
|---|---|---|
| No plugin | 31.7 | 100% |
| The same hooks, doing nothing | 34.9 | 91% |
| One stored line, whose value at delivery holds the other two after line breaks | 39.9 | 79% |
| **Three stored lines** | 42.4 | 75% |
| Lines added at delivery | 48.2 | 66% |

So no plugin with these hooks reaches 95% here. The single line was rejected: other plugins and the log could not see `Cache-Status`, and it works only while Traffic Server
lets a value hold a line break. By `perf`, the plugin's own code, with the gate, is 5% of the process's time. The header checks are off by default in Traffic Server's own build, which was not measured.

The four rules cost a hit nothing. Over 2,000 hits of a page with three tags, callgrind counted 132,900 instructions a hit alone, and 169,800 both before and after them, in development builds.
Of the 36,900 added, 15,800 are in the plugin's handlers, with 5,000 for the gate. The header checks grow by 13,600. No cheap gain was left in that profile.
