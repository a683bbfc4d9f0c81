# Servers are the backup

**Problem.** A restore lost every change since its backup, revocations too, though thousands of servers had them. So did old copies of all the intakes' disks.
Servers were sent only the public part of the table, and dropped it on meeting the new one. Backups also lacked the keys of requests, so a repeat could undo a later change.
Three expected failures showed this. Any rule had to hold against a stolen server, which can show whatever it was ever sent.

## What servers keep

| Option | Verdict |
|---|---|
| Each intake deposits its table with a few servers | Few copies, a second way to spread the table, and a change that some other server holds is still lost |
| Servers log the sealed changes, and no snapshots | Small. But a new server has nothing, a gap loses revocations, and a rekey makes the whole log unreadable |
| Every entry goes to every server with its secret part sealed | Any one server has everything, and a rekey already has servers fetch the table again. A million publishers then take 54 MB in place of 19 on each server |
| The same, but a snapshot's sealed part goes only to feeders once it exceeds 2 MiB | Chosen. A feeder fetches it after the rest, so no join waits for it |

The signature covers the sealed part's digest, so a relay cannot spoil the copies below it. An entry grows by 68 bytes and its secret part.

## What intakes take

| Option | Verdict |
|---|---|
| Commit the servers' entries as they are | It needs a second way into Paxos, and brings old rosters along. A server that comes late, after one new change, can give nothing |
| Adopt the highest signed version | A restore keeps the keys, so an abandoned line can have the highest |
| Tell descent by the keys of requests | After a loss, clients repeat their requests with the same keys, so two lines can look alike |
| Read the copy into a table, and plan an ordinary change from it | Chosen. Agreement, leases and the hold on receipts are untouched |

Revocations are for good, so those of any signed copy are taken at any time. The rest is adopted only while the table awaits its approval and has had nothing but revocations,
and only if the copy descends from the table's last edit. Each table keeps the random IDs of its last 65,536 revisions for that, and a backup names its last edit.
Two lines can both descend from one backup. The later network then wins, whichever is shown first, and the intakes read the latest first.

`lab/model/tests/adoption.rs` runs the real planning through every six steps of edits, losses, approvals and copies. It breaks without descent, rank or the revocations.
Its first counterexample was my property's fault. A table that is lost while it still adopts has abandoned nothing, and may rightly take a further line.

## Wrong guess: three seconds are enough

An approval ends adoption, so it waits for the copies that servers have shown. I gave servers 3 s to show them, and the small tests passed: an edge did so in 0.3 s.
With a million publishers on a busy machine, the edges took 40 s to fetch and install the restored table, the approval overtook them, and the change was lost.
The 3 s now begin once half of the servers in touch have that table. A run with 400,000 still lost the change. The approval had come while the intakes
were still reading the backup, and counted a check of the empty table as its own. It now waits for a later one.

## After every intake has rebooted

Old copies of all disks look like a power cut, and servers got only 1 s to show a later table. Tokens now wait until half of the servers that the disks list are heard, or for `intakes give-up`.
Reports carry one bit for that. The former signs, a proven disk or a peer that had worked for a lease, would have ended the wait at a restart or after 10 s.
An empty disk lists no servers, so it follows its peers.

## Costs

One run each of a test build, with a million publishers, three intakes and three edges on loopback, at a load of 180 to 310. The times say little.

| | Before | After |
|---|---|---|
| A feeder's disk, for the copy | None | 54 MB |
| A feeder's memory, and its peak | 780 to 783; 952 MiB | 941 to 948; 949 MiB |
| A leaf's | 779; 950 MiB | 782; 954 MiB |
| An intake's memory | 864 to 953 MiB | 903 to 1,021 MiB |
| A new edge is ready | 11 s | 17 to 19 s |

A feeder holds only 54 MB more, so the rest is probably memory that the allocator kept. That was not traced, and nor was the slower join.
An intake seals a snapshot on its protocol thread, which was not timed. A copy of more than 65,536 versions after the backup gives only its revocations.

## What remains

| A user sees | Two histories that look alike |
|---|---|
| A change is lost, or a revoked token works, if no server that is heard has kept it | A power cut; old disks beside servers that never had the change, or have no data folder and restarted |
| An abandoned line is adopted before the approval, if no server of the later one is in reach | A first restore from this backup; a second one, whose predecessor's servers are all away |
