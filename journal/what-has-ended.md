# What has ended

Nearly every test ran on a network that was a minute old, and every real one is older than its logs. A model tester of aged
networks found seven bugs with one flaw: that something had ended was known only from frames that expire, or at the intakes that saw it.
A new disk inherited none of that, so old state that came back was taken for news.

## What an intake knows and its log does not keep

| Knowledge | Before | Now |
|---|---|---|
| Each stream's last frame | Written again in each log, and never copied | Copied, and stored in the marks |
| Finished repeats and second sweeps | Each log's own marks. A new disk counted all that it gave up as unread | The same |
| Which frames the present intakes have had | Only the frames themselves | The last frame that each silent intake had reported. Copied and stored likewise |
| Ended holds of unguarded caches | A file, and an answer to a repeated hold | Copied too |
| Retired servers | A file, and an answer about a silent server | Copied too |
| Origin leases and silent servers | Already copied at a start | Unchanged |
| Reported losses of changes | The table, back to its last snapshot | Unchanged. It belongs in the table, which is copied whole |

## The design

All of these are *endings*. Each is a fact that only spares work, so two intakes' endings can be joined and any can be dropped. One kind of
message, `Endings`, copies them a datagram at a time. An intake asks each recovered peer that comes into touch, and asks all again when it has
given frames up. A removed intake asks the present ones.

Only repeats and a handoff wait for the copy, and only for peers in touch. A hold does not: holding receipts is the safe side, and the copy ends it.
The wait is at most 3 s, because 0.6.0 never answers. What is then still in doubt is purged again.

| Option | Verdict |
|---|---|
| Ignore requests in frames that every log has discarded | Unsafe. A request may be known only to the intake that was away, and 0.5.0's logs dropped waiting ones |
| Ask peers about each old request, as receipts do | It has no answer for sweeps, or once every disk is new |
| Take over a peer's list of unread spans | That list means something only beside the peer's own branches and position |
| **Spans of finished requests, by branch** | Chosen. They can be joined, cut short and passed on |
| For a handoff: trust frames that were saved under the same voters, or by the same process | Unsafe. Snapshots of former voters have both |
| **Name the last shared frame by its link** | Chosen. A link stands for all before it |
| Keep endings in the table | Every restart would be a change that 20,000 servers fetch, and a frozen table would stop them |
| One file for all endings | Not done. Those of streams must be synced with the marks that they qualify, and the two files of servers were sound |

## What it costs, and what is left

- A start sends each peer two asks, and one for each stream. The marks grow by up to 1 KB a stream, and usually by under 100 bytes.
- A removed intake still hands over what it got after its last report, which is about a round trip of purges.
- An intake speaks only up to a stream's first request that still waits. If a cap makes logs shorter than that wait, a later request of
  that stream can be made again.
- A request above a dead intake's gap is in no span. It was never acknowledged. From reading, a restart can make its repeat again.

The models are `lab/model/src/repeats/endings.rs` and `handoffs.rs`.
`lab/sim/tests/simulated/aged-chaos.toml` draws networks that outlive their logs. It is not yet part of `chaos`. With a quarter of that scenario's
seeds aged, seed 13 of the first 16 failed `no-over-purge`. An intake was cut off and removed, and purges from the first 0.2 s of the cut took effect again
later, most likely by its handoff at the heal. It also missed `catch-up`, whose check does not know that a server can outlast the logs.
