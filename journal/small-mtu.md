# Paths with a small MTU

Partly replaced by [Fewer rules between cities](fewer-rules-between-cities.md): when probes are sent.

**Problem.** Datagrams were up to 1,400 bytes, and a tunnel may drop anything over 1,280 in silence. Gossip is small and got
through, so the path looked healthy while no full frame crossed it, whether pushed, repaired or caught up. Between two real
processes over a veth pair with an MTU of 1,280, a purge of 2,000 URLs took 10.2 s to be `done`, and the edge had 80 of them.

**Design.** Datagrams fit 1,280 bytes. Beneath the protocol, `crates/path` sends a large message whole only on a path that has
echoed a full probe, and otherwise in fragments that fit 576 bytes, with parity. [The protocol](../crates/wire/README.md#paths-with-a-small-mtu) has the rules.

## Options

Simulated: 300 servers on the measured world, seed 1, 8 s of load, 10% loss, and the `mtu` fault on every path from the start.
Latencies are milliseconds over the floor. Datagrams are a second and bytes are a purge, for each server. Catch-up is Europe's, after 70 s
apart at 40,000 purges a second. The builds also differ by other changes of the same day, among them a new wire format.

| `burst` | MTU | p95 | p99.9 | Datagrams | Bytes | Catch-up, s |
|---|---|---|---|---|---|---|
| Before: 1,400 bytes (2145674) | 1,500 | 1.9 | 4.9 | 1,529 | 22.2 | 2.8 |
| | 1,340 | 15.0 | 1,550 | 2,449 | 36.7 | |
| | 1,280 | 21.4 | 1,601 | 2,511 | 34.3 | |
| 1,400 bytes, and fragments (ba8cf1b) | 1,500 | 1.8 | 4.9 | 1,560 | 22.5 | |
| | 1,340 | 2.0 | 4.7 | 3,346 | 30.4 | 3.1 |
| Always 576 (2909ed0) | any | 1.6 | 5.0 | 2,434 | 19.3 | 3.3 |
| 1,280, fragments without parity (15d1d99) | 576 | 3.1 | 9.3 | 2,888 | 23.6 | |
| **1,280, and fragments** (3835863) | 1,500, 1,340, 1,280 | 2.0 | 5.0 | 1,637 | 21.6 | 2.9 |
| | 1,000, 576 | 2.0 | 4.7 | 3,370 | 29.4 | 3.8 |

Before, all 300 servers missed `fast` at 1,340 and 1,280, and `accepts` and `not-hiding` failed at those and at 576. Every other row passes
every check. In `lossy` few messages are over 512 bytes: every build and MTU tried gave +3.8 and +2.4 or +2.5 ms, with 1,358 to 1,364 datagrams.

- **A fixed 1,280 alone** is no mend for a smaller path, so it was not built apart.
- **Keeping 1,400 where probes allow it** saves 5% of a burst's datagrams. But it doubles them in ordinary tunnels, which would
  also lose frames whenever a route moves into one. Probing further up, to 1,500, has the same fault and was not built.
- **Always small** needs no probes, and beats fragments on a path that is small. It costs every healthy path half as many datagrams again.
- **Parity** adds a quarter to the bytes on a small path. At 30% loss and an MTU of 576, p95 and p99.9 were +62 and +809 ms without it,
  and +4.2 and +40 with it.

The chosen design costs a healthy burst 7% more datagrams than before, of which probes are about 2 points. At 30% loss it is 12%
(1,344 to 1,503 in 7acd327), with p99.9 at +49 ms against +43.
Fragments cost CPU, which the simulator did not charge. `bench burst` on 10 servers, with a load average near 80 on 32 cores, gave a p95 of 154 ms at
1,500, and 202 and 374 ms at 576, over a floor of 120. All three runs missed `fast`, and the last `accepts`. They need repeating on a quiet machine.
Another cost is left: during the catch-up at 576 the run's p99.9 was +33 ms, against +3.9 at 1,500 and +4.4 in an earlier build. A likely
cause is that catch-up's budget counts messages, not their fragments.

## A path that shrinks under load

At 80,000 purges a second on 16 servers, every path fell to 1,000 bytes. The worst server's p95 over the 6 s was 581 ms at first.
Probes ride on traffic, so each hop noticed only once the hop before it had recovered. Ending the proof when a steady flow pauses, and
acting after two round trips instead of three, brought it to 370 ms. Its p99.9 is 0.88 to 1.0 s over three seeds, so such a
run still misses `fast`. Shrinking to 1,280 costs nothing.

## The real socket

An intake, a router and an edge ran in network namespaces, on a busy machine. Each figure is the time until `done`, over eight purges.

| Path | Before | Now |
|---|---|---|
| Drops over 1,280 in silence, IPv6 | 10.1 s | 68 to 148 ms |
| Drops over 576 in silence | 10.2 s | 82 to 163 ms |
| The sender's own interface has 1,000 | 62 to 227 ms, and a train lost | 91 to 177 ms |
| A router with 1,000 that sends ICMP | 97 to 248 ms | 107 to 225 ms |
| A router with 1,000 whose ICMP is lost; 135 URLs | 464 to 539 ms | 59 to 163 ms |

**A wrong guess.** The kernel's default for "don't fragment" seemed good enough. But Linux leaves that bit off a train. On the last path a
round of probes left as one train, the router fragmented it, and the echo proved a path on which single datagrams were lost: 423 to 518 ms.
The socket now sets `IP_PMTUDISC_PROBE`. The price is that an IPv4 link under 576 bytes is no longer served by the kernel's fragments.

## Fragments made congestion worse

The test of a link too thin for the push began to fail: 0.9 Mbit/s into Sydney, under 4,000 purges a second. These are the oldest confirmations there after its last resort, in seconds, one for each seed:

| Build | Ages |
|---|---|
| ab9aa33 | 0.7, 1.0, 1.5, 1.7 |
| With this layer | 4.1, 4.4, 10.6, never confirmed |
| The layer bypassed | 1.2, 1.3, 1.3, 1.8 |
| Probes, but no fragments | 1.2, 1.5, 1.5, 4.1 |
| Always fragments | Never confirmed, in all four |
| No fragments and fewer probes while echoes queue | 1.6, 1.8, 3.6, 3.7, 4.0, 8.4 |
| That, and large frames no longer count as sparse traffic | 1.9, 1.9, 2.2, 3.0, 4.0, 4.1, 4.1, 4.2 |

Loss and pauses put paths on fragments, whose parity added half again to a full queue. The first guess was the sparse parent, and alone it changed nothing. Dropping repeated wants for one gap,
and backing repair off sooner, did not help either. The link stays overfull, because the push does not slow down for it.
