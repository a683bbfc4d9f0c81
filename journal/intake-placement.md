# Where to put intakes

**Question.** The seven intakes are all in North America, Europe and Japan, so a publisher in Sydney or Jakarta
travels a long way before its purge is anywhere. Would intakes in Singapore, Sydney and São Paulo help?

**Method.** `larkspur floor --world W --intakes ...` on a world of 90 cities and 4,000 servers with measured round
trips (WonderNetwork's pings of July 2020). These are physical floors: no loss, no processing, the fastest path
through other cities, and each publisher using its nearest intake. All figures are in milliseconds.

| Intakes | From the intake, p95 / p99.9 | From the publisher, p95 | Round trip to a majority, p50 / p95 | Servers whose own p95 is over 150 |
|---|---|---|---|---|
| The seven | 115 / 139 | 146 | 86 / 169 | 0 |
| + São Paulo | 116 / 167 | 145 | 140 / 183 | 0 |
| + Sydney | 117 / 151 | 140 | 140 / 169 | 0 |
| + Singapore | 115 / 175 | 135 | 140 / 167 | 220 |
| + Singapore, Sydney | 117 / 175 | 133 | 114 / 150 | 220 |
| + all three | 120 / 175 | 132 | 150 / 192 | 220 |

**What it shows.**

- All three together take 14 ms off the p95 from the publisher's door. Singapore alone gives 11 of them.
- Singapore is also the whole cause of the broken promise. It would take 9 to 11% of purges, which is more than the 5%
  that a p95 forgives, and it is 167 to 175 ms from Buenos Aires, Brasília, Santiago and São Paulo (and just over 150
  from Quito). Sydney and São Paulo take 2 to 3% each, so they show only at p99.9.
- Those purges are not really slower than before. They used to spend the time on the way to Tokyo, where the promise
  does not count it. The promise starts at the intake, so it favours intakes near the middle of the map.
- Each extra intake enlarges the majority. With eight, a majority is five and must span two oceans for Europe: the median
  acknowledgement goes from 86 to 140 ms, and no more failures are tolerated. Use an odd number.

**Choice.** Keep the seven. An operator whose publishers are mostly in South-East Asia should decide otherwise, which is
why the command exists.

In the built-in world, round trips follow distance, so no detour is faster than the direct path. Its floor is
60 / 116 / 143, and Montevideo, São Paulo and Buenos Aires, at the antipodes of Japan, have only 5 to 7 ms to spare.
