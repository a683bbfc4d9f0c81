# The history said `complete` while it lacked purges

**Found by** a model tester of clients.

**Seen.** An intake died and was removed, and the warning about its last 25 purges went away. A run that could not open its file took 50 purges and left no trace. With both copies of a stream lost, only `kept_since` moved. A look-up by ID listed 6,175 of 10,000 keys, and an operator's search missed the purges of a host's former owner. Each exited 0.

**Cause.** A page was complete unless some row said otherwise, and those rows were the ones that were missing.

**Fix.** Every intake keeps a ledger of all runs and removals, in memory too, and they exchange it each second. A search goes through each stream's runs in order. Each must have ended, and must begin with the epoch after the last one's. A removal is an entry like a run, so it bounds the doubt about a dead intake. A look-up warns of a request that was cut short, and an operator's search by URL reads every publisher.

Epochs alone would not have bounded a removal, and the exchange alone misses a short run and a lone intake. Two twins came up in reading. The note of records that a slow disk had dropped was copied only along with a skipped row. And a reply to a question from before a file was begun again moved its cursor past rows that it then never asked for. The first version let a removal end a run for good, though an intake that is cut off can be removed and added again without a restart. Such a run now voids that removal.

**Cost.** One more table, which 0.3.0 ignores, and one question a second between each pair of intakes. Some warnings are needless: for the time that an intake was down while a new era began, and for the retention after an upgrade if a removed intake's records had all expired. An operator's search by URL is slower without `--publisher`.

**Test.** `crates/history/tests/history/accounting.rs`, and the first three in `crates/larkspur/tests/operate/history.rs`.
