# Leases in rounds

**Problem.** A receipt waits for the unluckiest of thousands of servers, which loses about two reports in a row. To outlast that, [every edge reported 25 times a second](leases-from-end-to-end.md#giving-that-back),
and receipts still took 536 ms at p95. Reporting twice as often met the goal of 450, and slowed starved machines.

**The design (585835f).** Mend each loss where it happens. One feeder polls its city ten times a second, polls again after 8 ms whoever has not answered, and repeats to the intake what that has not answered.
A grant rides on the next poll, so a round wakes an edge once. Only cities that are far from their intake poll more often, since only they hold receipts up.
The courier's ways to the intakes are judged by the push's own detector, in place of one of their own.

| Simulated `lossy` | Receipts, p95 | Datagrams a second into an intake |
|---|---|---|
| Reports every 40 ms | 536 ms | 10,300 |
| Rounds | 465 to 490 ms | 6,900 |

Two smaller changes came with it, and were not measured apart:

- Each intake passed signed asks to all the others, which checked them again. That was over half of all the asks that they checked. It now tells them in brief (4064051).
- One ask in fifty overtook the frames that it claimed, nearly all from the intakes' own cities, and each cost every receipt a round. The intake now keeps the claim until it has the frame (3ad9d27).

**Left.** The goal of 450 ms is met on 500 simulated servers, at 419 to 451, and missed on 4,000. On real machines a receipt waits for the most starved of them.
