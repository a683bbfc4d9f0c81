# `explain` took a purge that it had not found for one that had not happened

**Found by** model testers of the clients and of the record of 0.5.0.

| Seen | Cause | Fix |
|---|---|---|
| `not_purged` after a burst, or after 20 near misses | It read one page of the history | It reads on to each copy's last purge, and warns if it stops first |
| `not_purged` of a page with 601 tags | It looked for 4 KiB of them | It looks for 32 KiB, and warns of any more |
| `fetched_after_purge` of a copy from before the purge | It asked what was done only after the slowest edge had answered | It asks before it asks the edges |

If no purge is found in a search that is not complete, the verdict is now `unknown`.

**Cost.** For a page that was never purged, a busy publisher's question takes up to 25 times the work, and may still end in `unknown`.

**Tests.** `a_purge_is_found_beyond_the_historys_first_page`, `the_purge_of_one_of_a_pages_many_tags_is_found`,
`a_purge_that_is_done_while_a_slow_edge_is_awaited_…` and `only_a_complete_search_denies_a_purge`.
