# What a record under faults still shows

A model tester's checker ran once on 0ef7e4b9, on real processes: 397,657 reads, 39,409 acknowledged requests and 513 faults. Nothing broke `done`, the bound, `saved`, `no-going-back`, `no-over-purge`, `wait=connected`, serving stale or the rules for tokens. These did:

| Seen | How often |
|---|---|
| A receipt covered both purges of an `again_after_s` of 30, 30.4 s after the request, while edges hit copies from within the wait. Intakes had been put back with their disks and wall clocks, and streams had forked | 9 reads. The two that I looked at were of one request |
| A guarded cache hit a publisher's copy, as `no-publisher`, just after that publisher's removal had got 200. An earlier run had one too, after a reboot | 1 of 1,771 |
| A receipt counted 10 or 11 servers of 9 | 4 of 5,203 |
| After a lost gate, bodies that were fetched since the last checkpoint were dropped. The manual says so, but `kept` does not allow it | 54 of 195 |

The first is [fixed](a-missing-request-passed-for-a-finished-one.md), and so is [the third](a-returning-server-was-counted-twice.md). So are [the second](a-publisher-that-came-and-went.md) and [the fourth](a-boot-without-a-checkpoint.md), whose cause was not the one given here.
