# The publishers file, and the table in memory

[Publishers as replicated state](publishers-as-replicated-state.md) covers how changes are ordered and spread, [the table's format](table-format.md) how they are stored, and [restores](restores.md) what a backup may do. This covers what operators touch.

**Problem.** On real processes at ab9aa33, an edge that missed the file served an old page after `done`, and a revoked token worked wherever an old file was put back.
So the table became replicated state. The file stayed as a second writer, and that made 14 more bugs in three releases.

## What an edit of the file means

Up to 0.4.0 an intake applied the difference between the file and its guess of the file that it was made from. The guess used a copy of the last file, a record in the table of every file taken,
what 4,096 changes had replaced, and a chain of checksums in the file. Each bug added a rule. Four known issues were left, and in three of them a token that an operator had taken out went on working, once with only a log line.
They had proofs that no fix was possible, and the proofs were right: a generator that never knew of a token and a program that took it out write the same bytes. So the merging itself had to go.

| Option | Why not |
|---|---|
| The newest file replaces the table | An old copy undoes changes. That was the first fault |
| Import it once, and ignore it afterwards | A token deleted by hand would silently go on working |
| Intakes never take a file, and only `push` does | As safe as the chosen rule and 60 lines shorter. But the intake must read the file anyway to raise the alarm, and editing a fresh file in place is the commonest use |
| Take an edit if the file that it overwrote equalled the table | It allows a second edit by hand with no `pull`. But it guesses the ancestor, and takes an old copy for an edit |
| Take it if the file's checksum of its base equals the table's | A table that changed and changed back would take the same edit again, at an intake that saw it late |
| Merge by field | 0.4.0 |
| Take it whole if the table has not changed since the version that it names | Chosen |

**The rule.** A file's `revision` names a table, a version and that version's checksum. The file replaces the table if no change has come since that version, which the protocol enforces as it does for any proposal.
A table that has never had a publisher takes any file. Everything else is refused whole, unless an operator forces it. This is compare-and-swap, as in `git push` or HTTP's `If-Match`.

**Why it is safe.** Whether a file is taken depends on the file and the table alone, so all intakes agree, and no disk can matter. The version of the last change only rises, so a refused file is never taken later, and a taken one never twice.
An operator saw the very version that the file replaces, so no change is undone unseen. `a_push_undoes_no_change_and_is_either_whole_or_refused` checks that over random commands, pulls, edits and pushes of three copies.

### When to raise the alarm

Every intake's file falls behind as soon as a command runs elsewhere, and that must alarm nobody. So the intake has to tell a file that was left alone from one that was written.

**Wrong guess:** that the checksum in the `revision` is enough, since a file that matches it is unedited. But add a token by hand, let it be taken, and take it out again: the bytes are those of the pulled file, and the edit would be ignored in silence.
So each intake notes the fingerprint and modification time of the last file that asked for nothing. Any other writing is taken or reported, except in three cases that cannot be an edit:

- It is the last file that the table took, and is new to this intake. One edit is often copied to all of them.
- It is the copy that this intake has just given a command to write there. Another command may have overtaken it.
- The intake has no note, as on a new disk, and it is an unedited copy of this table.

The note decides only what is reported. A `touch` raises a needless alarm, which is the safe side.

### What it costs

- A second edit by hand needs a `pull` first, since an intake never writes the file. A generator must run `push --force`, and then owns the whole table.
- A refused file no longer applies its `revoked_token` lines. The refusal names each token that still works.
- The `revision` now has lines of its own, so that the first and the last publisher can be deleted like any other. The guess that over 100 removals are an accident went, since the last line shows a cut.

## The file's form

| Form, 12,000 publishers loaded by `larkspur check` at the first release | CPU | Peak memory above an empty table |
|---|---|---|
| TOML, parsed only as far as a document | 70 to 130 ms | 73 MiB |
| JSON Lines, parsed, checked and indexed | 20 to 60 ms | 8 MiB |

JSON Lines won: an error names a line, and a diff shows one publisher. The price is that half a file is a valid file, which the closing `revision` makes up for.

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
