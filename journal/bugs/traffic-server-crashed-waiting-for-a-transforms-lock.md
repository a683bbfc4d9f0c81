# Traffic Server crashed while it waited for a transform's write lock

**Found by** a model tester of the connectors.

**Seen.** A child of a shield, with `compress.so`, serve-stale, soft purges and an origin that failed now and then, died of SIGSEGV in `Cache::open_write`.

**Cause.** For a copy in doubt, the plugin raised `max_open_write_retries`, and set `open_write_fail_action` to 2 if the copy could stand in. Both lasted for the whole
transaction. A transform of a copy asks for a second write lock, to store its output, and by then the copy's read may be closed. In the source of 9.2.9:

- `HttpCacheSM::state_cache_open_write` passes the freed `object_read` to each retry. With the stock count of 1, the retry gives up before it reads that.
- With any action but 0, `HttpSM::state_cache_open_write` takes a final failure for a second lookup, and `handle_transform_cache_write` aborts on that. So resetting
  only the count would have moved the crash.

It needs no shield, and any transform will do. By the source it needs no serve-stale either, if another reader takes the lock between a 304 and its transform.
150 rounds of 16 readers did not show that crash.

**Fix.** `write_lock.rs` puts both settings back once the copy's own lock is settled: when a request leaves, and when a lookup serves a refused copy or is a second one.
No hook runs between a failed connection or lookup of a name and the fallback. So a timer checks too while the wait lasts, and it runs ahead of a transform's first retry.
A redirect's target begins no wait, which had undone the count of 0 that it needs.

**Cost.** A timer fires every few milliseconds for each reader who waits for the lock. An operator's own count above 1 no longer applies to a refused copy or to the
transform of a fetch.

**On a plain hit.** By the source, an operator's own action or count can crash Traffic Server in the same way on a plain hit, with or without the plugin.
A model tester of the modules then saw that with `compress.so`: with actions 2 and 5 under the plugin, and with 5 without it. The default settings held.
The plugin now refuses to start with `compress.so` and any action but 0 or 4, the two that never look at the copy again. It cannot see an action that a rule or a reload sets.

**Test.** `TransformsLock` in `test_trafficserver_fallbacks.py`. Without the fix, two of its tests lose their server, and that of the 304 finds the count still raised.
