# A live page that cannot show green in an outage

## The problem

The page drew what heads had lately said, and all of that was in memory. With a continent cut off, restarting the intake that served the page made the continent vanish, and the page turned green.
A city that lost three of five edges read "2 / 2" after ten minutes, or as soon as its head restarted. The words were the protocol's, such as "barred", and a cut-off intake declared the whole world barred.

## Who remembers the fleet

These were weighed by argument. Only the last was built.

| Option | Verdict |
|---|---|
| The operator lists every edge | Exact, and it names the dead. But an edge needs only its own config today, and a list that is out of date is another way to be green. |
| Heads hand their missing members to their successors | A city's servers can all restart together, and a cut-off city has no head that anyone hears. |
| Intakes keep every edge's address | A replaced machine has a new address, so each replacement would need an operator, and alarms would soon be ignored. |
| Agree on it by Paxos, with the publishers | Every edge that joins would make a new version, which all leases demand. A display must not be able to stop the cache. |
| **Intakes keep the most servers that each city has had at once** | A replacement heals the count by itself. Merging is a maximum, so it needs no agreement and works without a majority. |

`larkspur forget` raises a city's revision, and the higher revision wins a merge. The price is that the page counts dead servers and cannot name them, and that adding new servers before removing old ones needs a `forget`.
It lives outside the protocol, so no promise rests on it.

## Saying what it means

Each finding names who is affected and what they get. Loss within the design's 10% is a note, and never outranks a missing server. A wholly lost city comes before a larger city with a few dead servers.

Only an intake that has a majority knows that a city which it cannot hear has no lease. Without one, it shows such cities as unknown. With four of seven intakes dead, the other three still hear every head,
so they can say that nothing is served from cache.

## Checking

`tests/status-page` runs 95 real edges in 90 cities, and drives Chromium at 1,360 and 380 pixels through these faults, with the watched intake wiped and a head restarted in the middle.
