# Feeders go first

**Problem.** On a machine of 20 servers a feeder computes for a fifth to a third of the time, and a leaf for a twentieth. The scheduler gives them equal shares.
So in a flood or a catch-up a feeder's thread waited for a core longer than it ran, and every purge of all whom it feeds waited with it.

## The trace

On 916 real servers, each noted twice a second how long its datagrams had waited, how late its purges were, and who its parents were.
These are the notes of servers whose purges were 100 ms late at p95, in 0.6.0's way of admitting a flood of a million a second.

| Seconds of the flood | Its own datagrams waited over 5 ms | It was catching up | Both parents were late | A parent was prompt |
|---|---|---|---|---|
| 0 to 2 | 631 | 113 | 2,755 | 28 |
| 7 to 9 | 2,054 | 378 | 1,065 | 11 |
| 11 to 13, when it had ended | 535 | 2,674 | 212 | 25 |

So sound servers first wait behind their parents, then run short themselves, and last fall into downloads. Both parents were late together, so moving a role helps nobody then.

## Options

The load rose in steps of 4 s, from publishers everywhere, with no back-pressure from processors. Each cell is the pooled p95 in ms over a step's four seconds, from one run on the same 46 machines, without link-time optimisation.

| Protocol threads | 80,000 a second | 130,000 | 180,000 | 240,000 | 300,000 | A feeder waits for a core at 240,000 |
|---|---|---|---|---|---|---|
| All alike | 136 to 137 | 139 to 141 | 143 to 146 | 159 to 208 | 206 to 496 | 45% of the time |
| The same again | 135 to 136 | 137 to 142 | 144 to 149 | 172 to 193 | 296 to 851 | |
| **Feeders at niceness -10, relays at -5** | 133 to 134 | 136 to 139 | 140 to 143 | 149 to 155 | 167 to 256 | 27% |
| No privilege: short slices for those two, and `SCHED_BATCH` for leaves | 136 to 139 | 139 to 144 | 144 to 152 | 179 to 223 | 219 to 590 | 50% |
| Both | 135 to 136 | 137 to 139 | 140 to 148 | 146 to 154 | 170 to 221 | 31% |

Niceness alone is kept. It needs `LimitNICE`, which the package's unit has, and without that nothing changes.

**Cost.** Leaves wait half as long again, and the fullest machines' leaves now miss before any feeder shows it. So [admission](admitting-what-arrives-in-time.md) aims at half the wait that it first did.

**Wrong guess.** That a short slice would do the same without privilege. It only orders threads that are owed time, and a feeder has had more than its share.

## Leaving a role sooner

A simulated head whose machine had a tenth of a core stepped down after 1.1 s, and its city had a new second feeder after 2 s. In the four cities that had both starved and sound machines,
no sound server was 150 ms late meanwhile, since the other way and pulls fed it. **So the goal of one second is missed, and nothing was changed.**
A successor that deposes its head would be outranked at once, since it has no members yet. And a verdict within the 250 ms between members' reports would move roles whenever all machines fill together.
