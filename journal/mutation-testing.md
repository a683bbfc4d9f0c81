# Mutation testing

A rule that can be removed with every test passing is not tested. [cargo-mutants](https://mutants.rs) 27.1 changes one
operator or function at a time and runs the crate's own tests. A mutant that hangs counts as caught.

## The gate and the log

```sh
cargo mutants -p larkspur-gate -o /tmp/gate-mutants
cargo mutants -p larkspur-log -e 'memory*.rs' -o /tmp/log-mutants    # all but the in-memory test disk
```

The source was that of commit 775a636. With five jobs on a busy machine the runs took 4 and 17 minutes. After each crate's
`tests/limits.rs` was written, the survivors were run again.

| Crate | Mutants | Do not compile | Survived at first | Survive now |
|---|---|---|---|---|
| Gate | 192 | 20 | 45 | 14 |
| Log | 368 | 43 | 42 | 12 |

None of the survivors was a bug in the code, but these could have become wrong answers unnoticed:

- The gate could drop or forget a purge of the very instant at which a fetch began. The tests used whole milliseconds and seldom tied.
- `Gate::is_confirmed`, `Reader::is_confirmed_for` and `Stamp::mark_weakly_validated` could do nothing. The crate's own tests never called them.
- `Gate::usage` could return zeros, which also passed every test of a memory limit.
- Opening a log could erase who had claimed the intake's own epoch.
- A real file's `sync`, `truncate` and `remove` could do nothing, since every crash test runs on the in-memory disk.

### Those that survive

| Where | Mutants | Why no test fails |
|---|---|---|
| Gate: `table_of`, and the bucket in `replay` | 4 | Any hash gives the same answers. Only speed changes. |
| Gate: when `Index::release` shrinks a table, and to what | 7 | Only spare capacity changes, which the gate does not show. |
| Gate: how full a page gets, and when it sheds spare capacity | 2 | The same. |
| Gate: `>` to `>=` at `MAX_RECENT_BYTES` | 1 | It forgets one byte sooner, which is safe. |
| Log: the shortcut in `Index::add` | 2 | Equivalent: the search finds the same place. |
| Log: `Index::find` joins extents that touch | 1 | The same bytes are read in one call. |
| Log: `Index::shrink_to_fit` | 1 | Only spare capacity changes. |
| Log: `decode` looks one byte further; `discard` runs with nothing to expire | 2 | Equivalent. |
| Log: a size exactly equal to the largest file, the largest batch, a full segment or half the cap | 4 | Either side of the limit is right. Beyond it is tested. |
| Log: syncing a real folder, and the parents of a new one | 2 | Only a power cut shows it. That the log asks for the sync at the right moments is tested on the in-memory disk. |

## The protocol

Five correctness rules could be switched off with every test passing. The simulator's random faults rarely meet the
conjunctions that they guard against, so each now has a script in `crates/protocol/tests/scripted`, named after it.
The network under the scripts checks dates, confirmations and receipts at every step.

Mutants ran against the crate's unit tests and scripts alone, on a busy machine, while the code was still changing.

| Run | Mutants | Did not build | Caught | Survived |
|---|---|---|---|---|
| Quorum, recovery guard, framer and writer, at 24657be | 250 | 34 | 197 | 19 |
| Leases, peers' clocks, receipts, grantors and dating, at ae4d09d | 252 | 45 | 150 | 57 |
| That run's survivors, the rewritten guard and the quorum's new code, at 4b0eada | 217 | 18 | 141 | 58 |

A hang counts as caught. Survivors that mattered got tests, each seen to fail with its mutant. The worst were these:

- A wiped disk did not count as having lost frames, so an edge was confirmed without an acknowledged purge.
- Two merged intervals kept the lesser clock offset, which dates a purge early.
- An answer to the process before a reboot renewed a lease, and replayed reports kept dead intakes in touch.
- An edge that is always a little behind never adopted a confirmation.

These still survive:

| Mutants | Why no test kills them |
|---|---|
| 21 that move a comparison's boundary | They differ only on a tie: at the instant that a wait ends, or between equal readings. |
| 3 in `Framer::open` | They are in a deliberate bug, which is off in these tests. |
| 2 that mix the seed of a random wait differently | Any mixing will do. |
| 3 that raise a limit: pending confirmations, and peers' clocks | A few more entries are kept. |
| Never forgetting dates | A limit on their number still bounds the memory. |
| Comparing clocks on a reordered answer | The comparison finds nothing, so the guard is redundant. |
| The slack in `avoid_forgotten_epoch` | Nodes no longer extrapolate readings, so none can pass the intake's own. |
| Holding the receipt timer after a restart with no table | It only delays a receipt, by 0.4 s at most. |
| 11 deleted fields in the push, routes, probes and catch-up | The tool ignores name filters for these. They affect speed. **Untested.** |

Ten more were in `Streams::accept`: the limit on holes, and which frames are kept for repair. Its unit tests now fail for each of 12 such changes, made by hand.

One script stopped testing its rule within an hour: after an unrelated change, pulls made earlier in the script
fetched the frames that it was waiting for. Only switching the rule off again showed it.

Five heuristics have scripts too, and each earns its place:

| Heuristic | Without it |
|---|---|
| A head that hears no other city steps down | Its city stops serving from cache. |
| The newest 512 frames of a long gap are pulled | They wait for catch-up, and a restarted intake whose opening was lost is slower to accept. |
| A restarted head starts from what its members have | They get a missed purge after 622 ms, not 262 ms. |
| A node that was frozen excuses others' silence | A city that was frozen as a whole changes its head or its tree. |
| Former grantors are told of progress | After a change of head, receipts are no longer done within 600 ms. |
