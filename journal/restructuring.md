# Taking the lab out of the product

## The problem

A review of ab9aa33 found test equipment on the paths that the guarantees rest on. The link emulator was a field of the
socket loop, and a table in any node's config could bend its clock. The gate, which other caches are meant to embed,
pulled in 47 crates, because fingerprints shared a crate with URL parsing. All that joins the protocol to a gate lay
inside the built-in proxy, where Varnish or nginx could not use it.

## What was done

| Commit | Step |
|---|---|
| d14b597 | Only moves: the lab goes to `lab/`, and `purge` splits into `types` and `keys` |
| f5032bc | `node` splits into `runtime` and `service`. `agent`, `client` and `lab/emulator` are new. The `lab` feature |
| 206abc9 | No files import each other in a circle, and `tests/structure` keeps it so |

The deliberate bugs left the product afterwards, in ef9653e. The gate now links 12 crates, or 17 with those
that run only at compile time.

## Choices

**Seams are optional trait objects.** A node already had an optional emulator, an optional bent clock and an optional
trace. Each became an `Option` of a trait object, so a deployed node takes the same one branch as before, and only the lab
pays for a dynamic call. Type parameters would remove that branch, but would spread to every type that holds a clock or an
outbox. `#[cfg]` inside the loop would mean that the loop which is tested is not the loop which is deployed. Neither was
built. As it is, the feature changes only the command line's crate, and both binaries share all the rest.

**The agent has no trait for a cache.** Each way that we know of to put Varnish or nginx under it (a sidecar, a module
that reads shared memory, or the agent as the backend) reads the gate. So the seam is a `Guard` of gate, clock, publishers
and fingerprinter. A trait designed for one user would have been a guess.

**Only real circles fail.** The protocol's first check also forbade a file to name anything through its parent or the
crate's root. On every crate that would have rewritten most import lines. The present check follows re-exports to the
defining file. On 13c85e9 it finds a circle in 8 of the 11 crates in `crates/`. It reads text, so it does not see a method
that another file adds to a type.

## Wrong guesses

- The lab's crates were to be `publish = false`. But `larkspur` depends on them by default, and `cargo package` then fails
  with "no matching package named larkspur-world". Only `model` stays unpublished.
- The product seemed to need nothing of `world`. `init` took each city's location from it, hence the tiny `cities` crate.

## Behaviour did not change

Each of the three commits and its parent were built, and ran these with `--threads 1 --json`:

```sh
larkspur sim chaos --rate 100 --seed N                # 1 to 4
larkspur sim NAME --servers 60 --rate 200 --seed 1    # lossy, changes, tight-bound, peak-failure
```

All eight reports, of 21 to 29 kB each, were the same byte for byte in each pair, and from first to last (bb63a51 and
206abc9). The simulator does not run `runtime`, `service` or the daemons. For those the evidence is their own tests, which
passed with changes only to how a node is started.

## Cost

`datagram_cost fan-out --seconds 1`, ten runs of each in alternating order, in the dev profile on a busy 32-core machine
(load 40 to 55). The figures are microseconds of CPU for each datagram: the median, then the range.

| | Before (13c85e9) | After (206abc9) |
|---|---|---|
| Send | 16.2 (9.1 to 21.6) | 15.9 (10.5 to 19.0) |
| Receive | 18.9 (15.4 to 23.1) | 20.8 (17.6 to 23.2) |
| Send, emulated (`--lab city`) | 18.9 (9.4 to 22.9) | 19.1 (11.7 to 22.0) |
| Receive, emulated | 27.2 (16.2 to 31.7) | 27.4 (21.9 to 31.6) |

The differences are inside the noise, which is too large to show one of less than about a tenth. Three earlier rounds always
ran the new build second. Sending took 7.4, 7.6 and 9.6 before, and 6.8, 7.6 and 15.2 after. Emulated, it took 8.6, 11.4 and
13.0 before, and 9.0, 12.5 and 17.1 after. The hit path was not timed: its only seam is the clock's one branch, which it
had before.
