# The field's usual words

**Problem.** A model's review found the code's vocabulary harder than its logic. *Lineage* and *history* each meant three things, and *edge* two.
Older entries of this journal keep the former words, so this table is also their key.

| Was | Is |
|---|---|
| Edge, in the protocol, the simulator and the models | Server |
| Lineage | An agent's predecessors; a gate's epochs; a stream's fork check; the table's generation epoch |
| History | The purge history alone. The others are the frame buffer, the table log, and a stream's timeline |
| Holdings | A server's applied set; the inventory of an intake's history |
| `HolderId`, `StoredHolds` | `LeaseholderId`, `StoredReceiptBlocks` |
| Tenure, `Tenancy` | The process lock, or a host's ownership; `PinReason` |
| Mileage, home, leap | Write count, last address, jump |
| Seat | An intake's index, or its address proof; a member, in the models; a cache's lock; a place in the gate's index |
| Bequest, birth | Handoff, bootstrap |
| `Consignment`, `Handout` | `CourierRequest`, `CourierReply` |
| Sighting, glimpse, telling | Heartbeat, bare heartbeat, notice |
| Errand, purview, knock, rung | Request, scope, probe, bucket |

A script renamed Rust's tokens and comments, and left strings alone. Comparing the fields of every serialized type before and after showed three that reach JSON, which keep their names there.

## What kept its name

- **Edge,** in the commands, the service and the table of publishers. There the code mirrors what users type or what is stored: `larkspur edge`, `[edge]`, `revoked_edges`.
- **Hold,** for an unguarded cache, in most of the code and in the manual. Users know it by that name.
- **Train.** A packet train is the usual name for that measurement of a link, and `trains_sent` is a field of reports.
- **Orphan,** for a witness's records whose intake has gone, which is the word's usual sense.
- The Python tests, which speak as users do.

## Four places that hid their meaning

| Place | Change |
|---|---|
| The origin leases' `[bool; 2]`, `9 / 11` and `+ 2` | `FileContents` for the file on disk and the one being written, `most_by_another_clock` in place of four copies, and a named constant |
| `follow_roster` | `Listing`, an enum with one transition |
| `SharedGate::check` | `fit_for_reader` gives one of three fits, and the verdict follows by a `match`. Its result still has twelve fields, each of which some cache needs |
| `Report` | Its own file, with recovery and receipts as groups. The bytes are the same |

Clippy now demands a reason beside every `unsafe` block. Six debug-only assertions of leases, saving and proof run in release builds too. A model reviewer found that a seventh was false during a handoff, so it is gone. Those that remain debug-only check the push, the throttle and the shape of data.
