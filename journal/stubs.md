# A thin site is a stub

It replaces the thin tolls and square-root places of [routes by tolls](routes-by-tolls.md).

**Problem.** In `large` on 1,400 servers (seed 406) eight servers missed, and 13 lost their lease. Six of the eight were on thin links, and five of those lost packets in spells.
Their late purges had waited 140 to 500 ms for pulls, from up to three far parents. And a thin site served as transit until its peak load had raised its toll, which is after a burst has begun.

All figures are simulated, one run for each seed.

## The design

A link of under 120 Mbit/s makes its site a stub. Between that and about 200 Mbit/s, places go by the whole load.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How is transit kept off it? | 200 ms count against it while any other peer offers the stream | A ban would strand a world of thin links, and a site whose only way is through one |
| How does it keep to one hub? | The hub may be slower than another parent by all the time left before 100 ms, and at least by 3 | A subscription of its own would need a second copy of the rules for failing over. As it is, a far or dry stream simply takes another parent |
| What became of the thin toll of 60 ms? | 1.4 times fewer places, which is the same thing at the eighth power | |

The hub's gain alone was not shown. In the world below it changed nothing beyond the noise, since the stream that bursts is too far for it there.

## Spells of loss

A spell takes everything between two cities for 18 to 45 ms on average, a tenth of the time. No sum outlasts it. In a burst of 500,000 a second two copies take about 75 Mbit/s, and the promise binds from 64.

The test has 17 sites, three intakes, and 3 s of that burst in 4. That is harsher than `large`, where the burst is just over half of the purges. Each cell is a site's p95 in ms, in seeds 1 and 2. A dash is a site that was not among the worst.

| Step | Jakarta, 95 Mbit/s, floor 125 | Taipei, 79, floor 97 | Athens, 68, floor 65 | Luanda, 70, floor 83 | Brisbane, 66, floor 123 |
|---|---|---|---|---|---|
| Gaps are pulled from the parent | 203, 146 | 149, 188 | 131, 165 | | |
| **From the nearest city** | 178, – | 141, 176 | 125, 118 | | |
| The same, with two more such sites | 193, – | 145, 176 | 127, 144 | 224, 121 | 193, 159 |
| **And a spell does not pass for a late parent** | 183, – | 150, 173 | 126, 128 | 187, 121 | 196, 157 |
| **And a probe after 6 ms of silence, not 16 to 64** | 159, 161 | 139, 157 | 107, 95 | 189, 124 | 175, 199 |
| That, and a pull that stands for 24 ms | 152, 162 | 138, 148 | 114, – | 173, 129 | 167, 195 |
| That, with no second copy and no standing pull | 160, 158 | 134, 155 | 111, 108 | 181, 125 | 174, 156 |
| A second copy where it fits, and no probe | 188, 173 | 145, 185 | 127, 122 | 345, 122 | 234, 159 |

So in a burst the probe does the work, and the second copy none, since it fits only the light streams. It stays for the usual load, where it fits all of them.

A *standing* pull had the stand-in pass on new frames as they came. It gained about 5 ms in four seeds, for 45 lines and a field on the wire. The commit "Try four ways to mend spells of loss at a stub" has it, and the next takes it out.

**What is left.** A pull costs the silence and a round trip, about 30 ms at best. A site whose floor is over 120 ms, and that has no room for two copies, cannot pay that.

## A cut in a burst

With the first design alone, 400 servers at 100 sites had 54 misses when the Atlantic was cut in the burst, against 3 before. I blamed the loss of thin bridges, and was wrong: the bridges were ample cities in Africa.
The events of a smaller world showed London's feeder returning to New York three times in 170 ms, on an answer from before the cut. The fault was older than stubs. A parent that is in doubt is now no better offer.

A stub also turned to another stub, if that was the first to answer that the stream still flowed. It now waits for a hub.

## Far sites on ample links

Perth's floor is 142 ms, and its routes took 144.7. The 5 ms against a site of one machine now fade for a heavy seeker, but that gave Perth another route of the same length.
Perhaps it has not met the best peer: a feeder meets about 200 of 600 in the warm-up. That was not tested.

## Results

These runs also have the pacers and the backlog's cursor, so they do not show stubs alone. The last two have the later rule for sums as well.

| | Before | After |
|---|---|---|
| `large`, 1,400 servers: misses; unconfirmed | 8; 13, in seed 406 | 6; 3, in seed 2, which cuts the Atlantic in the burst. `not-hiding` passes |
| `lossy`, `stalls` and `burst`, 250 servers: p95 | 124.4, 125.5, 122.0 | 124.6, 125.3, 122.2 |
| `cable-cut` there, for 4 s: misses; p99.9 | 7; 242 | 4; 261 |
| Four thin sites among eleven, with the large world's burst: misses; unconfirmed | 2; 2 | 1; 1, at 28 Mbit/s with spells |
| All of Europe shrinks to 28 Mbit/s, 500 servers: misses | 19, at 23fc18e8 | 7 |

Five of the six misses in `large` waited in sockets for a processor, and one was on 30 Mbit/s with spells. In Europe the late purges had queued on their way out of a thin city, so transit still ends too slowly when a whole region shrinks at once.

`crates/delivery` grew by about 70 lines, since the hub took more than the tolls gave back.
