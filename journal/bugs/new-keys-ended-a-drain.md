# New keys put a drained server back in service

**Seen.** A model tester of operators' tools gave a drained edge keys under a new name, and its `/readyz` passed within a second.

**Cause.** Drains go by name, and a name that no intake had heard could not be drained.

**First fix.** A drained server keeps its old keys until the new name is drained too, and its status says so. `node drain --unlisted` takes such a name.
A drain that the server carried over by itself would have been missing from the intakes' lists, and would have ended at its next restart.

**What it left.** A server that starts under a new name is a new server. One that is unconfirmed takes the name at once, since its old keys may be why.

**Tried for a restart.** The server kept its last drained name in its data folder, and stayed drained while the table drained that name. After a restart as `paris-2` its health check said `draining`.
But the intakes listed it as serving, and `node undrain paris-2` said "in force everywhere" while the check went on failing. Only `node undrain paris-1` ended it. That false report is worse than the bug, so it was not kept.

**Second fix.** That attempt lacked only a word to the intakes. A server now keeps its former name until a current table shows it undrained, and says so in its `About`.
So the list and the server agree, and `node undrain paris-2` ends both drains. It is only the server's word, so an autoscaler cannot end another's drain that way.
The first fix's refusal is deleted, since one rule covers a running server, a restart and a server that was drained while it was off. With no data folder, a restart still forgets the former name.

**One name.** `Larkspur-Edge` hid an enrolled name that lacked its city, because `explain` found the city in the name. `explain` now looks the name up in the list of servers,
so the hash and the setting `name` are gone. The header also follows new keys at once, which it had not.

**Tests.** `operate/names.rs`.
