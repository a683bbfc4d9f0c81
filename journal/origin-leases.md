# Origin leases: `done` on leases alone

**The problem.** An edge without a confirmation serves nothing from cache, but it asks the origin. If the publisher has moved, that is a former origin, whose pages no purge
changes. An unguarded cache is the other server that no lease bars. For these two, 0.4.0 kept every server's name for ever: a register, a census and holds, each copied between
intakes by a protocol of its own, and a record on each edge's disk. That was about 2,100 lines, none of which the simulator ran, and 37 of the journal's 288 bugs. Testers then
found a false `done` and five ways to hang receipts in one round, and five tests of a false `done` were expected to fail. The cause is the same in each:
an endless promise needs an exact list of who is running, and nobody can have one.

## The rule

The promise now ends. An unconfirmed edge asks origins only on an *origin lease* of an hour, which it renews each minute.

1. The edge asks its intake, in its ordinary asks. That intake has a majority *note* the lease on disk, and grants it once a later confirmation shows that none of them has restarted. The edge adopts it only while it is confirmed.
2. An intake *releases* a version of the table when that is `done` for confirmations, and each lease that it has noted has run out, or its holder has the version or has said goodbye.
3. A change of origin is done when a majority has released its version. Until then that publisher's receipts are not `done`.

**Why it is safe.** The majority that noted a lease meets the majority that released the version. If that intake noted first, it waited for the holder. If it released first, the version was
done before the grant, so the confirmed edge that adopted the lease had it.

That needs an intake to remember. So a new process releases nothing until its record of votes has proven its file, or it has copied the holders of a majority that has forgotten nothing, or of every voter if most of them have their files, or
until a whole lease has passed. An answer from its predecessor either was void, or every other answer for that lease had come before the copy began. The same copy follows a change of voters.
This is the grace period of an NFSv4 server, which ends early when the clients on its disk have all come back, with a majority in place of one disk.

## Options

| Option | Why it lost |
|---|---|
| Wait out the hour after every change of origin, and keep no holders | The simplest by far, but each change would hold its publisher's receipts for 80 minutes with no fault |
| Holders in memory only, at the intake that granted | Any restart forgets some, so a rolling upgrade would cost every change in the next hour |
| Holders in memory on a majority, copied at a start | Survives slow rolling restarts. A fast one, or a power cut, still costs the hour. The file adds about 100 lines |
| Holders in the table of publishers | Durable and agreed for free, but 200 servers a minute would each make a version that all 20,000 must install |
| Compare digests of the holders, in place of a copy | One dead edge makes them differ for an hour |
| Copy only 8.7 s after a start, in place of the later confirmation | Built first, since it saves a round trip in each grant. But intakes that were replaced one after another outran it, and all lost their leases |
| Keep an edge's lease on its disk, so that it can restart in a split | This was the registration, with its read-only, hung and copied disks. A restarted edge has no cache either, so it now answers 503 until it is confirmed |
| Let `node revoke` end the wait | A revoked edge that is cut off would serve the former origin after `done`. An operator's word was how the register gave false receipts |

## What it costs

| Event | A change of origin then waits |
|---|---|
| An edge stops cleanly, or moves | Not at all |
| An edge crashes, and starts again at its address | Not at all. A later process at the same address under the same name speaks for the earlier |
| An edge dies, is cut off, is revoked or is given new keys | Until 80 minutes after that, or until it is heard again |
| Intakes restart or come back empty, one at a time, or all at once with their files | About 9 s after the last start |
| A machine in a bare majority reboots while the rest are down | Until the rest return, or 80 minutes |
| A restore, an upgrade from before 0.4.0, or most files lost | Until 80 minutes after that, once |
| The intakes are out of reach for over an hour | Built-in edges answer 503. `origin_lease_s` sets the hour |

The wait is 61 minutes times 11/9, for clocks that err by a tenth each way, counted in steps of 8 s that a peer's clock must witness. In a fleet that loses servers every minute,
every change of origin takes that long. No design that keeps `done` true can do better, since a dead server and one that is cut off look alike.

A new network cannot tell from blank disks that it is no restore. It goes by its table: one that came from a backup, or outlived the logs, means an earlier network.

## Unguarded caches

An agent that knows of readers who skip the gate says so in every ask. Its intake counts it as a leaseholder that has applied nothing, so no purge is settled. Every intake hears those asks, and
meanwhile does not count on leases running out. The hold ends 8.7 s after the agent's last word, and nothing is stored.

An agent that had never seen a cache used to count as unguarded, so one new server held every publisher's receipts. It now counts as down. That case, a dead agent, and a cache that comes back without the module on
other ports are left to the load balancer, whose check only the module can pass.

## The census

It went too. It raised receipts' counts and filled the status page, and needed `forget`. An intake shows the servers that it has heard, and forgets a silent one after ten minutes, or a silent city after an hour.
For its first 3 s, a new process adds the servers that its peers count and it has yet to hear.

## What went wrong on the way

- **A crash and then a clean stop still cost the hour.** A later process at the same address raised the earlier one's version, but its goodbye could not end that one's lease, since intakes know no order of
  processes. The edge does: whoever had a lease at its address before its own grant came has ended. So the grant names that process, and the edge's asks say goodbye for it.
- **The wait for unknown leases began too early.** An intake that has taken new voters may be alone with them, while the old ones go on granting. The model shows the false `done` in ten steps, so the wait begins with a confirmation.
- **A restore may show only later**, when an edge returns with a newer table. So a network that took itself for new gives that up.
- **The first model had 35 million states** for three intakes. Nothing can go wrong once the edge has the change or its lease has ended, and leaving those out, with one restart fewer, leaves 286,000.
- **Receipts of 11 to 13 s in a wave of crashes** were blamed on the census, and were still there without it: p99.9 was 13.6 s, and 13.5 s in 0.4.0, on 37 real processes of a busy machine. The lab's publisher asks each intake in turn,
  and a restarted one timed the dead edges' leases again from its own start. Reports now call settled whatever is done, and one more run gave 9.3 s.

Model testers then found four more.

| Finding | Cause | Now |
|---|---|---|
| A false `done` after a restore from a backup whose origin had been edited | The first version has no earlier one to differ from | A command that edits the file lists the publishers that it reroutes. After an edit by hand, all count as rerouted |
| A false `done` for a change of origin that 0.4.0 was still waiting for | I had the migration drop those marks, taking every old edge for stopped | The marks stay, and the old register's running edges count as holders until they are upgraded, or for one lease. They have no lease that ends, so beyond that it is an assumption: only a list without an end could do more |
| Replacing every intake in turn cost the hour | The copy waited 8.7 s, and `status` did not | The copy begins at once, and `status` waits for it |
| So did a restart of one of three while another was dead, and the third showed no reason | The proof of an unbroken disk did not cover the file | The record of votes counts the file's writes. An intake also reports a wait that is the others' |

**A change of voters could outrun the copy.** A model tester replaced a dead intake, and the next change of origin waited 75 minutes with every node up. Two of three that knew every lease are no majority of four, so the newcomer
must have copied before it votes. Likewise intakes that have only their files lose that standing at a change. Once the copy began at once, the tester's scripts passed, but only because it won the race on loopback. With its messages lost for 2 s it still lost.

| Option | Why it lost |
|---|---|
| Half of the new voters suffice after an addition | It is a new safety rule, an intake that has skipped a roster cannot tell an addition, and it does nothing for a change after a power cut |
| The voters change only when all know every lease | After a loss of most files, a dead intake could not be replaced for 80 minutes |
| They change only when each that is up has read every other that is up | Chosen. It only delays a step that the model takes at any moment, so the safety rule and its search are unchanged |

The scripts of the returning intake, the real folders and the revocation beside a change of origin pass unchanged. Those of the revoked edge, the moved edge and the overgrown register need a file or a live upgrade that is gone,
so `operate/reroutes.rs` and `scripted/origins.rs` show their situations.

## Measured

| What | Before | After |
|---|---|---|
| `sim lossy`, 400 servers, 10 s, seeds 0 and 1: p95 to a server | 121.6 and 123.0 ms | 121.8 and 121.9 ms |
| The same: receipts' p95 | 523 and 411 ms | 405 and 410 ms |
| The same: bytes for each purge and server | 136.2 and 137.3 | 136.9 and 137.1 |

So the main job is as it was. The change itself took out 2,694 lines of the product and added 1,462, counting the unit tests in those files.

In 300 seeds of `origins-in-chaos.toml`, the check of receipts examined 5.7 million reads and found no violation. It does catch an edge that outstays its lease. Seed 154 breaks `no-over-purge`, and six seeds miss
`receipt-time`, for [other reasons](unsafe-seeds-in-chaos.md#late-receipts). The first needs no change of origin: an agent that restarts in a split, after a power cut and two old disks, loses its cache. Its cause was not found here. Origin leases were not run on thousands of real servers.

## A wait that outlasted its faults

One of eight runs on real processes, with overlapping faults and a replaced intake, left a change of origin waiting for "an unknown place". Its logs were not kept.
Sixty scripted seeds of crashes, splits, old disks and new machines did not show it, nor did three more real runs.

Reading the code gave one cause with that symptom. An intake that restarted after a change of voters, and before it had copied, forgot that it had known every lease. If most did, nobody could vouch for them, and all waited 80 minutes.
`a_restart_of_all_just_after_a_change_of_voters_costs_no_wait` failed at every moment tried. Such a file now counts like any other that had every lease, and the model has that rule.
Whether that was the run's cause is not known. A power cut of most intakes in the 20 ms before they rewrite the file still costs the wait.

A later real run had the same symptom, and its logs point to another cause. The voters went from five to six while one intake was still recovering, one had an old disk, and one had crashed twice in quick succession.
The last two had only their files, and had read every intake that was up, so the change went ahead and cost them that standing. Three of six were left to vouch for the leases.
`two_quick_crashes_…` showed it with crashes alone, if the second came 24 to 52 ms after the restart.

### Facts in place of a level

That was the third such wait, and all had one cause. A single level of four stood for two things: that an intake has its own index's notes, and that it has the leases of earlier voters. Every restart and every change of voters lowered it,
so two harmless events in a row threw away what was still true. The two are now kept apart, in `origins/knowledge.rs`, which the model runs as it is.

| Before | Now |
|---|---|
| The file had a proof of its own, which needed the very next epoch. A process that died before its first write spoilt it | It is proven with the rest of the disk. A process that starts unproven skips numbers, so that no older file passes afterwards |
| Every member of a majority had to have known all under the last voters | A majority must have its own notes, and any one source the older leases |
| A newcomer knew nothing | One that does not vote has noted nothing, and so has forgotten nothing |
| Any change of voters voided an unproven file | Only a removal does. The model shows the false `done` in 14 steps without that |

| Option | Why it lost |
|---|---|
| Mend the file's proof alone | It passes the one test, and leaves the same wait after a reboot |
| Copy the leases as part of recovery, as the table's registers are | Purges would wait for a file that only changes of origin need, and its loss would stop an intake for 80 minutes |
| Count changes of voters from the roster, to tell which were the last | A city gets its old index back, so the roster does not show how many there have been. Each intake names the voters that it had before |
| Keep every roster of the last 80 minutes, and read a majority of each | It would also cover two changes in a row, but an intake that was down has not seen them |

`changes_of_voters_under_faults_…` adds one intake and removes another among 40 crashes, reboots and splits, most of them under a second apart. No seed gave a false `done`.

| Rule | Seeds of 600 that end in the wait |
|---|---|
| The level | 52 |
| The facts | 24 |
| And a change of voters waits a minute for one that is unread, and takes no dead process's word | 6 |

The last row was tuned on those seeds. I had expected the facts alone to do. But a change waited only for the voters that were up, and a rebooting one is not.

**What still waits.** Three of the six were traced. In each, half of the remaining voters rebooted after a removal was proposed, and before they had stored it. Their files may then be old, and with the voter that has left they made a majority.
Reading that voter too would mend the scripts, but a real one has stopped long before a reboot ends. Two changes in a row with a voter down throughout can cost the wait too, if another has rebooted.
