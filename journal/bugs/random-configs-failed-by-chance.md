# Random configs failed by chance

**Found by** a model that ran `tests/caches/generate.py` on two starved cores. Two of 700 seeds failed, and in both the test was wrong.

**Seed 1462** fetched a page again that nothing had purged. The shield's copy had been filled by another spelling just after a purge. Its age is overstated by two ninths, in case a clock is slewed, so it soon seemed older than that purge. That is as designed, and happens once. With two tiers the test now allows one round of reads to fetch, and demands hits of the next. A page that the child keeps must still be a hit at once.

**Seed 1680** had `exited on signal 9` in nginx's log. Its master kills a worker that has not ended 1.5 s after SIGTERM. The tests now ignore that one line, and only once they have begun to stop nginx.
