# Recovering while intakes are missing

## The problem

A starting intake cannot tell that its disk is old, so it needed a majority of recovered peers, or all of them. If four of seven crashed and one stayed down,
the world stopped caching until an operator stepped in. The aim was that any majority of running intakes should recover by itself.

## The stand-in

"Remove everything" can stand in for any lost purge. The options differ in where that mark lives.

| Where | Verdict |
|---|---|
| A discard mark in the log | Not built. A later opening frame can cover the same positions, and an edge would then pass over the mark. |
| In the fences, passed on with each grant | Not built. An edge can learn of a claim before a replaced machine casts its last vote, so it would empty its cache too early. |
| In the epoch's number | Chosen. No frame can cross into an era unnoticed, and neither the wire nor the log changes. |

## The wrong guess: any majority

The mark makes up for lost purges, but not for a forgotten epoch. With a bare majority allowed, the model finds two runs among three intakes, each with only one bad disk:

- An intake is wiped, and begins an era with one peer. It is wiped again, and begins the same era with the other. Positions repeat, so edges drop new purges as duplicates. It takes 10 steps.
- A replacement begins an era with one peer, while the old machine goes on with the other. Each side has a majority. It takes 11 steps.

Both need two quorums that share no good disk. With `n` intakes and `f` bad disks, quorums of `q` need `2q - n > f`. A quorum must also share a good disk with the majority and the claimant
that saw an ordinary epoch, and that gives `q = n - 1`. So one intake may be missing, of five or more. `tests/eras.rs` in the model keeps both runs.

A bare majority would need names that cannot repeat without any memory. One way is a random number for each era, carried in every datagram, with nodes starting afresh when it changes. It was not built. It touches the
wire, the log's format and every node's table, and still could not tell a dead machine from one that runs on behind a split. So `--trust-disks` remains for that case.

## The table

A lost revocation has no stand-in. Edges hold no token hashes, so they cannot give it back, but they can show that it existed. While one does, the intakes wait as before: a stopped cache is better than a revoked token that works.
With no witness they go on, and number later versions far above any lost ones.

## Checking

| Check | Result |
|---|---|
| The model | 3,000 sampled runs on five intakes were safe, and 34 ended with an era standing in for a frame. Seven intakes are not modelled. |
| 320 simulated outages aimed at it, on five and seven intakes with wiped, old, corrupt and replaced disks | No safety check failed. An era began in 283, and each of those misses `catch-up` and `not-hiding`, whose readers see the refetch. |
| 300 fresh `chaos` seeds at 100 purges a second | No safety check failed. |
| The scripted network | Service returns within 23 s of the restart. Four tests fail with the edge's rule, the witness and the table's numbering removed. |

`no-over-purge` now allows a counted last resort where a restarted intake has gone unrecovered for 20 s. Each intake that goes on begins an era of its own,
so an edge can empty its cache several times in quick succession.

Sampling is shallow. With the rule removed that an era is saved before its intake votes, 20,000 sampled runs found nothing, though a written-out run breaks it.
