# Changing the intakes while they run

**Problem.** The number of intakes and their cities were in every config, in the key for datagrams, and in the length of every list of positions. To add one meant a second network.
Saving, confirmations, receipts, epochs and eras all rest on any two majorities meeting, which two different lists need not give.

## The choices

These were decided by argument and by the model. Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| How do voters change? | One at a time, as in Raft's thesis and MongoDB | Joint majorities: every count in the quorum would need two forms. Stopping the world: it costs every lease |
| Who orders the changes? | The table's Paxos. An entry may carry a roster | A Paxos of its own, with a second proposer. The host's table of publishers, which an intake installs only after a majority has it, and so too late to count by |
| Where is it kept? | In the log's marks, so that a report names its voters as of the same sync as its votes | Only in the table. A crash could then take back a roster under which frames had been voted for |
| Whose votes count? | Those that name the same voters | Any but newer ones. An old report could then complete a majority of a roster that is two changes on |
| When may the voters change again? | When a majority has confirmed itself under the present ones, and a lease has passed | Waiting until the roster's version is `done`. That says that edges have it, and not that their leases rest on the new voters |
| How does a node get more streams? | It drops a message of another width, and shows its signed roster | Always 13 streams, which every edge would pay for in each digest. Accepting any width, which each reader of each message would have to get right |
| How does an intake leave? | First it loses its vote and stops as for an upgrade. Then nobody talks to it | In one step. It would never hear that its edges had turned elsewhere, and receipts would wait a lease |
| How does a newcomer know its index? | The command prints it for its config | Asking the network. The log is opened by index before the node has a socket |

An intake without a vote is otherwise whole: it takes purges and grants leases, since both rest only on the voters' answers. So a newcomer needs no mode of its own, and "caught up" is just its first confirmation.
The intakes also record a replaced machine's address in the roster, which took the place of [each node's own notes](remembering-intakes.md).

## What a change costs

Simulated, with 200 servers at 40,000 purges a second and 10% loss, for 20 s. In the second row a seventh intake joins and London's is removed. Each is one seed.

| | Intake to server, p95 / p99.9 | Acknowledgement, p95 / p99.9 | Receipt, p95 / p99.9 | Servers that miss | Bystanders kept |
|---|---|---|---|---|---|
| No change | 123 / 146 ms | 165 / 178 | 411 / 538 | 0 | all |
| Two changes | 123 / 151 | 168 / 230 | 530 / 842 | 0 | all |

Votes pause for about a round trip at each change, while the intakes differ on the voters. A removed intake's stream stays in every digest for good, so a move to a new city adds one until there are 13.

## Checking

| Check | Result |
|---|---|
| [The model](what-the-models-cover.md#changes-of-voters) | No violation in 30 million states. Each of eight rules breaks an invariant when removed |
| The scripted network | Growth, shrinking, moving every intake, a change after an era, and 48 crashes in mid-change. In 150 seeds of rival changes at six intakes, amid splits and restarts, the voters changed about ten times each, and no two nodes ever differed on a version |
| Real processes | Three grow to five and shrink to three new ones under load, with kills, a wipe and a replacement. Every receipt was true, no cache was emptied, and the first purges were still in the history |
| `chaos`, which removes and adds intakes among its other faults | No safety check failed in about 430 seeds at 6fb8248 |

## Wrong guesses

- **That a newcomer must catch up for safety.** The model lets it vote at once, and nothing breaks: one new voter cannot keep two majorities apart. It matters only for staying available.
- **That the hard part was the voting.** The only failures were all of an intake whose config gives only its index. In a network that had never changed, nobody would show it the roster,
  or not until they had recovered, which they could not without it. And it refused a first intake's log. `chaos` found these by re-adding an intake whose removal had not gone through.
- **That one search could follow both the acknowledgement and the receipt.** It had 17 million states for one shrinking. Neither bears on the other, and apart they have 4 million.

## Two holes that were first left open

Both were reproduced on real processes, and are tests in `crates/larkspur/tests/operate/intakes.rs`.

**An intake that began alone, and lost its disk after the network had grown,** went by its config unless some node spoke within half a second. It acknowledged a purge and called it done.
Nothing on an empty disk can tell that from a first start, so the knowledge has to be in the config.

| Option | Verdict |
|---|---|
| Wait longer for a word | Not built. A split can be longer |
| A flag for the first start, as in Galera | Not built. Every new network would take a further step, and the flag tends to stay in the unit |
| Refuse to grow until it has restarted with `index` | Not built. That stops the only intake, which then needs an edge to show it the roster |
| **Refuse to grow until its config file has `index`** | Chosen. The line matters only from the next start |

With more first intakes, it takes all of their disks at once. The guide asks for the line there too, but nothing enforces it, since those files are on other machines.

**A removed intake took history with it** if it held the only copy: its last tenth of a second always, and everything if the next intake had fallen behind.
I first meant to make the next removal wait, which covers neither. Now every stream's keepers also copy from an intake that is leaving, and it exits only when one of them has asked for more and found none.

## Left as it is

- The model takes Paxos across a change on trust. Each version is chosen by the voters of the one before, and only the scripted network and `chaos` test that.
- Old copies of the disks of a majority of an earlier roster, cut off from every other node, go by that roster. They hold no trace of a later one.
