# The publishers file, and the table in memory

[Publishers as replicated state](publishers-as-replicated-state.md) covers how changes are ordered and spread. This covers what operators touch.

**Problem.** On real processes at ab9aa33, an edge that missed the file served an old page after `done`. So did one that slept while
a host moved and moved back. A revoked token worked on an intake that missed the file, and again everywhere that an old file was restored.
A file cut to ten lines gave 421 for the rest, with `/readyz` at 200. Each is now a test in `crates/larkspur/tests/operate/publishers.rs`.

## The file's form

| Form, 12,000 publishers loaded by `larkspur check` at the first release | CPU | Peak memory above an empty table |
|---|---|---|
| TOML, parsed only as far as a document | 70 to 130 ms | 73 MiB |
| JSON Lines, parsed, checked and indexed | 20 to 60 ms | 8 MiB |

JSON Lines won: an error names a line, and a diff shows one publisher. The price is that half a file is a valid file.

## What an edit of the file means

Editing and generating the file had to keep working, yet an old or short file must undo nothing. This was decided by argument, and only the last row was built.

| Option | Why not |
|---|---|
| The newest file replaces the table | That is the fault |
| Import it once, and ignore it afterwards | A token deleted by hand would silently go on working |
| Intakes write a version back into the file | `/etc` is read-only to the daemon, and a rewrite races with an editor |
| A header line with the version | Breaks every script that reads each line as a publisher, and generated files lack it |
| Apply the difference from the intake's last file, and check it against the table's history | Chosen |

The difference alone is not enough, since restoring an old file is a difference too. So the table remembers what recent changes replaced,
and an edit is refused if it puts everything that has changed since some version back as it was. Revoked tokens are remembered for good.

That rule would also refuse moving a host back on purpose. So the commands leave a `revision` on the first and last lines, which shows that
the file came after the change that it reverses, and that it has its end. A plain counter was the first idea, and fails when two copies
are edited apart: the one with more edits looks newer. So a revision lists a random number for each of the last eight offline edits.

Two cases stay ambiguous, because the bytes are the same. Reversing the latest hand edit by hand is refused as an old copy. A file that
lost exactly its last line is taken as a removal.

## The table in memory

Readers hold one version while the next is made. With 120,000 publishers, one change was applied 101 times in a test build on a busy machine:

| Indexes | Median | Worst | Look-up of a host, in random order |
|---|---|---|---|
| One hash table each, copied on a change (`SHARDS = 1`) | 16.7 ms | 30.3 ms | 250 ns |
| 256 shards each, of which a change copies only those that it touches | 0.055 ms | 0.089 ms | 195 ns |

Shared shards also make "what differs between two versions" cheap, which an edge asks at each change.

**A host that changes hands.** A new owner's purges match none of the old owner's copies, and if the host goes from A to B and back, A's old
copies have missed B's purges. The first release numbered these tenures in each process, so an edge that missed both moves saw none.
The number is now the table's version at the move, and travels with the table.

**A publisher's bound** is kept in the gate, on the key that all of its copies carry, so no cache that embeds the gate has to look it up.
A hit reads it only when the confirmation is older than the least bound allows.

## How a command reaches an intake

The publishers' port is public, and its certificate names a host that the configs do not. The admin port is local and its address is in the
config beside the file, so `--file` alone finds the network. It has no TLS, and any local user can listen on it while the intake is down,
so requests are signed over a challenge and carry no credential.

## What was missed at first

- `bench` gave each machine its own origin address, in its own file. With one table, every machine's origin now binds the same loopback address.
- `up` rewrote the file at each run, which is now an old copy. It keeps the file, and changes the table once the intakes are up.
- An edge that starts while cut off has no table, and at ab9aa33 it would still have served. It now goes by its file if it has one, but only
  after 2 s, so that an old file does not route a moved host at every ordinary restart.
