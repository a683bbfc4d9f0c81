# Sparing origins, and reaching them

**The problem.** When a majority of intakes is lost, every read needs an origin, and origins then shed load. The edge made that worse:
a 429 deleted the copy, a 503 sent each waiting reader to the origin alone, and it kept only 64 connections.

`benchmarks/cache-hits/run BIN origins` kills two of three intakes, and sends one edge 20,000 Zipf reads of 1,000 pages in 5 s, on a fixed
schedule. The origin takes 2 ms. Two runs of each development build, on a busy machine. In each pair the first run shared its cores with
other benchmarks, at a load of 100, which slowed everything and so let more readers share. The second had a load of 42 to 75.

| | ab9aa33 | Now |
|---|---|---|
| Origin requests while it answers 304 | 11,454 and 17,745 | 10,507 and 11,579 |
| While it answers 503 | 20,000 and 20,000 | 11,718 and 11,946 |
| While it answers 429 | 20,000 and 20,000 | 11,851 and 11,937 |
| New connections for those three | 13,312 and 680 | 539 and 107 |
| Copies left, of 1,000 | 15 | 1,000 |
| New connections for ten bursts of 1,000 reads | 9,360 | 429 and 861 |
| Readers' p50 in the second run, with 304 and with 503 | 5 and 4 ms | 14 and 54 ms |

What is left is the tail: a page read less than 20 times a second has nobody to share with. Only a shield can spare the origin those.

## Sharing a failure

These were weighed by cases, and only the last was built.

| Option | Result |
|---|---|
| Give waiting readers the origin's reply | An error page may hold one reader's address or cookie |
| Give them its status at once | One reader who is rate limited, or sends a bad header, fails all the others |
| Remember the failure for a moment | An origin that has recovered is not asked, and the reply is still not the reader's own |
| **They ask once more, together, and then get the status** | One request at a time for a page, and a failure that one reader caused stays with that reader |

Sharing alone is not enough, since a quick 503 ends before anyone joins it. Unconfirmed readers had the same fault: they gathered only until
the fetch in flight ended. So a fetch that is of no use to later readers now stays listed for 50 ms, and they gather for the next.

## Connections

`hyper-util`'s pool cannot be told to retry on a new connection, or to drop those to an address that a name has lost. The edge now has its own
list of idle connections, and still uses that library's connector to race addresses.

| Case | ab9aa33 | Now |
|---|---|---|
| Two addresses, the first silent | 504 after 30 s, each time | 0.26 s, and then 0.01 |
| A changed address, with a TTL of 1 s | Still the old one after 10 s | 1.1 s |
| A miss beside 2,400 whose name server is dead | 8.6 and 9.4 s | 0.02 s |

A resolver in Rust would know each record's lifetime, but would bypass `nsswitch.conf` and whatever else an operator has set up. So the edge
asks the system, once at a time for each name and at most once a second. That was not measured against the other.

A request that failed on a new connection used to be sent again, which doubled the load on an origin that was crashing. Now only a reused
connection earns a second try. A `POST` cannot have one, so it takes only a connection that was used in the last second.
