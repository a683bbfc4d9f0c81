# Snapshots that changed their voters 16 times more displaced the real intakes

**Found by** a model reader of the code. It was a stated limit of [rival rosters](../rival-rosters.md).

**Seen.** In a scripted network, snapshots of two removed intakes gave up the rest, and added and removed an intake ten times. When the split ended, the real intakes took their roster, with no alarm.

**Cause.** A roster names 16 sets of voters. Any that were further back counted as its ancestors, so that a node could return from any absence.

**Fix.** The two rosters alone cannot tell a fork from a long absence. But an absent node has no majority, and real intakes have one.

- A server still presumes descent, so it returns by itself and reports nobody.
- An intake does not. It stops, and tries to choose a roster with the same intakes and the other's generation. Only a majority can.
- That roster is an ordinary rival, also to nodes of 0.6.0. Both sides stop until `intakes give-up` chooses one. No format or message changed.

These fell by argument:

| Way | Verdict |
|---|---|
| Every node takes such voters for rivals | One returning server would stop all purges |
| More names, or a Bloom filter | Either only moves the limit, and the roster must fit a datagram |
| An intake yields if it hears no majority | Real intakes that restart together would yield |
| Intakes keep every name, and sign a proof on request | It has neither cost below, but needs a new record in the log and the table, and a new message |

**Cost.** An intake that was away for 16 changes of voters stays stopped until its folder is emptied, where it used to catch up. If snapshots that old form a working majority, they stop the network until an operator chooses, where they used to yield.

**Test.** `snapshots_that_change_their_voters_too_often_to_name_them_displace_no_intake` fails without the fix, and `neither_a_server_nor_an_intake_that_was_away_…` guards the other side. The model has 5,393 histories with such changes, and fails if intakes presume descent. It was not run on real processes.
