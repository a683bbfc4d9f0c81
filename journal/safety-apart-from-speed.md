# Safety apart from speed

**Problem.** `crates/protocol` had 25,402 lines. The manual said that a fault in the push could cost only time, but nothing kept that true, and a reader who wanted to check safety could not tell what to skip.
`tests/structure` forbade circles among files, and there were none. A list of imports by folder showed many:

| From | To | Why |
|---|---|---|
| `replication` | `multicast` | Reports are sent along the overlay's routes, and commits are paced by its round trips |
| `replication` | `catch_up` | It held a `&mut CatchUp`, to fill its log |
| `roster` | `multicast`, `replication`, `lease`, `origins` | The type that everything needs shared a folder with the steward, which needs everything |
| `wire` | `origins`, `disk` | Some messages were defined beside their handlers |
| `event`, `status`, `host`, `disk` | Most parts, and back | Each gathered types by their use, whoever owned them |
| `streams` | `disk`, and so `replication` | It started from the whole of what a log holds |

Only the first two rows and the steward were calls. The rest were types in the wrong file.

**Outcome.** Eight crates. Neither `replication` nor `lease` depends on `delivery`, nor it on them.

| Crate | Lines, with unit tests | Depends on |
|---|---|---|
| `base` | 1,281 | |
| `table` | 1,999 | `base` |
| `wire` | 2,790 | `base`, `table` |
| `streams` | 2,713 | `base`, `wire` |
| `replication` | 3,773 | All above |
| `lease` | 2,576 | All above |
| `delivery` | 4,763 | `base`, `wire`, `streams` |
| `protocol` | 5,551 | All above |

Four interfaces are new:

- Replication sends through the trait `IntakeRoutes`, of five methods. A wrong answer from any can only lose or delay a message.
- It says what its log lacks, and the intake steers catch-up by that.
- It settles requests through a closure, in place of the whole `IntakeHost`.
- A stream starts from a `StoredStream`, and knows nothing of the log.

## Options

| Option | Verdict |
|---|---|
| One crate, and a script that checks the order of its folders | The same untangling, but the rule would rest on regular expressions, and every `pub(crate)` would stay open to all |
| Two crates, for safety and for speed | Both need the wire and the streams. So speed would depend on all of safety, and could call the quorum |
| A crate for each folder | Couriers and back-pressure both lean on the overlay, and origin leases on leases. Cutting there makes more public, and protects nothing |
| `wire` below `table` | Every report carries Paxos's registers, so their rules would have moved into `wire`. The table names no message, so it goes below |
| Each crate with its own timeouts | Relations between parts are checked at compile time, which is easiest in one list. It stays in `base` |

## Wrong guesses

- *The roster costs only time.* It says whose votes count. Its types went to `base`. The steward went to `lease`, since it waits for leases to run out before the voters change.
- *Catch-up's glue costs only time.* The swarm does. But the chunk worker applies purges and checks the MAC on an intake's chunks, so it stays in `protocol`.
- *The top crate can be thin.* It is 22% of the whole, and safety rests on it. The order of its calls matters, and `intake/leases.rs` decides which asks count.
- *Calls between crates will slow the simulator's tests,* which have no link-time optimisation. `sim chaos --seed 9112` took 16.95 billion instructions before and 17.08 after, by Cachegrind in the dev profile. That is 0.8% more, so no `#[inline]` was added.
  The 18 runs below took 1,057 s of CPU before and 1,105 after, on a machine at a load of about 250, where single runs moved by -21 to +71%.

## What it gained besides

The model checker had compiled ten of the protocol's modules into itself, against copies of the wire's types. It now links the real crates, and is 97 lines shorter.
Two files are still compiled a second time, so that receipts can run against a stand-in for the quorum.

Narrower visibility made 58 methods private, and showed no dead code. Some 70 types got names of their own: four had been `Offer`, four `Request` and three `Peer`.

## That nothing changed

f353726c and the move, 6e8d762d, gave the same bytes from `larkspur sim --json --summary`, apart from the lines that show progress in wall time.
The runs were `chaos` with seeds 9101 to 9112, and `steady`, `lossy`, `long-split`, `changes`, `rolling-restart` and `peak-failure` with 80 servers and seed 1. The wire's golden bytes are the same too.
After the renames and the new assertions, ten of those chaos seeds still gave the same report. Seeds 9102 and 9108 had moved with fixes that came in between, and gave the same as f4bb5cde, the commit before the renames.

## What the compiler does not check

- That nobody adds the missing line to a `Cargo.toml`. A test in `tests/structure` does. The test for circles among files stays, since Rust allows those inside a crate.
- `base` and `wire` depend on `push` and `catch-up` for message types and constants, and hand on a few, such as `Source` and `ChunkName`. `table` uses `transport` to fetch large changes.
- A few methods had to become public on types that hosts see too, such as `Config::follow`.
