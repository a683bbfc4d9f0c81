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
