# Copies, repeats or erasure codes

Replaced by [Two ways to every server](two-ways.md) and [One code for the push](one-code-for-the-push.md).

**Problem.** There is no time to ask again across an ocean. Datagrams cost CPU at normal load, and bytes cost bandwidth in a burst.

All rivals are in 2c66c01, as `--tune trial=...`. Simulated, 4,000 servers, 3 s, seed 11, 10% loss, two parents. Each cell is p95 / p99.9 in ms, then datagrams a second and bytes a purge for each server.
The CPU follows the datagrams, at about 35 µs each on real processes.

| Option | `lossy` (floor 115.2 / 138.6) | Loss in spells of 20 ms | `burst` (floor 113.8 / 129.8) |
|---|---|---|---|
| One copy, and pull | 122.3 / 277; 971; 34 | 126.9 / 285; 669; 29 | 118.9 / 297; 1,009; 10.8 |
| Each datagram twice | 118.1 / 141; 1,222; 49 | 126.8 / 286; 1,212; 51 | 117.7 / 134; 1,251; 18.6 |
| XOR parity after every two | 119.3 / 144; 992; 42 | 126.6 / 274; 935; 43 | |
| XOR parity after every four | 120.2 / 153; 941; 39 | 126.7 / 282; 806; 38 | 118.3 / 140; 962; 13.6 |
| Repeat in the next datagram | 119.3 / 143; 630; 44 | | |
| **Repeat in the next two** | 119.2 / 142; 604; 61 | 125.9 / 223; 646; 63 | 118.6 / 136; 709; 16.2 |

Repeats are the only option under 800 datagrams a second, because they ride in datagrams that were going anyway. Sending twice is 1 ms faster for twice the CPU. Parity saves bytes, which are not scarce.
RaptorQ was not built: it would need the same extra datagrams as parity.

**Wrong guess.** I expected one copy to be the cheapest. It costs 60% *more* datagrams than three, since each loss takes a request and a reply, and a loss at a head is noticed by the whole city.

## Spells

Nothing in the table helps in spells: all copies within 6 ms die together, and 14 servers missed the promise. Only another path helps.

| Change | Result |
|---|---|
| `sparse` without the extra parent | p95 121.9, worst server 150.1 / 350; 117 datagrams/s |
| The same, with two tail copies for five | 123.7, worst 160 / 496; 91 datagrams/s |
| **`sparse` with one more parent**, in the city and between cities | 116.3, worst 141 / 234; 183 datagrams/s |
| 3,000/s in spells, after the changes in [repair.md](repair.md) | 125.3 / 176, 14 servers miss; 646 datagrams/s |
| **The same, asking a stand-in when the parent falls silent** (1fb4ee7) | 120.6 / 157, none miss; 670 datagrams/s |

A second in-city parent at full load would double every server's datagrams. Noticing silence costs 4%.
