# Model-checking the table of publishers

**Problem.** The table brought a Paxos of its own, a lease for tokens and a shorter timer for receipts. Random faults on the scripted
network had never reached a state in which a new leader's two rules matter, so their passing said little about agreement.

## How to check real code

| Option | For | Against |
|---|---|---|
| Search the real quorum | No copy | It holds whole reports and rising clock readings, so no two states are equal. Not built |
| A copy of the rules, run in lockstep, as for saving | A rule is easy to remove | The search says nothing of the real `rules.rs` |
| Real rules, with a sketch of the quorum for searches and the real one for all other runs | A slip in `rules.rs` fails a search | The sketch could be wrong |

The last was built. A rule is removed by falsifying what the real code is shown: without "fetch first", `may_propose` sees votes with
no accepted change. Every counterexample from the sketch is replayed on the real quorum, where it must break the same invariant, and must
not once the rule is back. That shows that the sketch's runs are real, but not that it has all the real ones. Sampling is the check on that.

Four slips were then made in the protocol's own source: no fetching, no finishing, and each of the two conditions of `done_under` gone.
A search failed for each. The shortest counterexample for either leader's rule has 12 steps, and is now a scripted test.

## What was found

Nothing in the table's rules: 13.3 million states of agreement, 0.9 million of bounds and 40,000 sampled runs kept every invariant.

Reading the receipts in order to model them found a false receipt for purges. An intake is replaced, its successor dies, and the old process gets
the seat back. While it waited it had copied purges and called them settled, knowing nothing of the leases on its successor's answers.
The 10 s wait after recovery stopped that figure from rising, but kept it. On the scripted network a receipt said done while an edge served
the old copy. Recovery now resets the figure. The table was safe from this by luck: a process without a seat releases no version, so its
settled version cannot rise. No model here would have found it, since this one has no purges.

## Sampling is weak on agreement

Runs that broke an invariant, on 3 intakes. The second column is from 1,000 runs, and the third from 500.

| Without | First odds | With the first to commit often silenced, more bids and less learning |
|---|---|---|
| Fetching | 0% | 1.4% |
| Finishing | 0.1% | 8% |
| A majority of promises | 0.5% | 16% |
| Keeping a promise | 0.1% | 0.2% |
| The epoch in a ballot | 0% | 0% |
| Copying before voting | 16% | 34% |

With the first odds, everyone learned what was chosen before anyone could choose otherwise. That is probably why the scripted network's
random faults missed the leader's rules too. A search finds each of the six in under 3 s, on a busy machine.

## Wrong guesses

- That a wiped intake's counterexample would replay on the real quorum. A wiped intake first claims a used epoch and needs more rounds, which
  the sketch leaves out, so the replay would have proved nothing. Those tests now use disks that keep their epochs.
- That the model of bounds needed a clock reading for each event. With flags for the order of an ask and a change, the same search has
  436,331 states in place of 2,072,259.
