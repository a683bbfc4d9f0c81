# A large publisher's refused purges delayed other publishers

**Found by** a model tester of heavy loads.

**How it showed.** A publisher with 300,000 hosts sent `PURGE` with no host of its own. Each got 413, and another's purges took up to 3.8 s.

**Cause.** Each request copied every host before its size was checked, and was charged as one purge.

**Fix.** The list is borrowed, and its length is checked before any pass over it. A pattern for every path on such a list purges everything. Cloudflare's search for zones had the same flaw, and is now charged by the hosts that it reads.

**Test.** `crates/intake/tests/daemon/many_hosts.rs`.

**Afterwards.** A model tester of the fix found that one lookup could then use up a low rate. A listed name, and the first 10,000 hosts, now cost nothing more.
