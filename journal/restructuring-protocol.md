# Restructuring the protocol

**Problem.** A review found folders that followed roles, so the lease lay in seven files. `Node` had 13 public fields that five parts
wrote to, files imported each other in circles, and "this intake is silent" meant 1, 2 or 3 s depending on the file. The protocol asserted
nothing and said nothing of why it changed a head or a route. The wire could not grow without stopping the whole fleet.

## A wire that can grow (68d438f)

| Option | Cost on a push | Verdict |
|---|---|---|
| Ignore trailing bytes | None | Five kinds end in a tail of raw bytes, the push among them, so they could never grow. |
| A length before the body | 1 or 2 bytes | It is known only after encoding, so the body must be moved or measured first. |
| A tag for each field | About a byte a field | Reports of 13 intakes nearly fill a datagram already. |
| **A counted run of appended fields, before the tail** | 1 byte | Chosen. Types inside a message cannot grow in place, and need a parallel list. |

Only the last was built, and the others were ruled out by reasoning. An unknown kind is told from a broken message by a last variant of
`Body`, so no count of kinds has to be kept in step.

## Parts (8ba4361, 73b0422)

Each guarantee is one part with private state. `Edge` and `Intake` lend parts to each other as arguments, and no part can name `Node`.
Heads and members used to send their own asks, which is why they needed the whole node. Now they return whom to ask, and the edge builds
the ask. The framer likewise hands back sealed frames, which costs one more copy of each at its own intake.

- **Events are read, not drained.** A ring of 128 with a cursor for each reader needs only `&self`, so the simulator can watch without
  changing a run. A rate limit that simply dropped lines could leave "lease lost" as the last word, so the log holds back each topic's
  newest event and writes it late.
- **One range set.** Catch-up's set is now a map of `SpanSet`s, and `rangemap` is gone. The other way round would have put a tree under
  every pushed frame, where the common case is one comparison with the prefix. That was not measured.
- **Silence** had five meanings, now named in `timing/`: unheard, deaf, stalled, shown as down, and an index that is free. The intake's
  log used a sixth, 2 s, to list the peers that it blamed after 1 s. It now uses the quorum's own.

## Showing that nothing changed

Both sides of each pair were built with `cargo build -p larkspur`, so assertions were on. Each run had `--threads 1 --json --summary`,
and the reports were compared with `cmp`. They hold no wall-clock field.

```sh
larkspur sim lossy --servers 120 --seconds 8 --rate 2000      # and sparse, regional-loss, peak-failure
larkspur sim long-split --servers 100 --seconds 40 --rate 3000
larkspur sim steady --servers 100 --seconds 4 --tune push=false
larkspur sim chaos --seed N
```

| Before | After | Chaos seeds | Identical reports |
|---|---|---|---|
| cb9b745 | 8ba4361 | 1 to 80 | 86 of 86 |
| f5032bc | 73b0422 | 1 to 24 | 30 of 30 |

The 86 runs hold 168 changes of head, 65,954 of route, 453,586 frames caught up and 30,511 disagreements of clocks, but no last resort.
So the first pair also ran the scenario of `on_a_link_too_thin_the_last_resort_brings_the_hits_back`, which takes one, with identical reports.
CPU cost was not measured, because the machine was busy.
