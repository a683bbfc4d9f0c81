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

## After the census

Receipts no longer need a count of servers, so the census and `forget` went. An intake now shows whom it has heard, which brought back the first problem: a restarted one knew of no dead server.
Model testers had also found the page wrong in five states.

| Seen | Cause | Now |
|---|---|---|
| In a one-way cut, intakes that refused every purge were green | Being heard passed for being well | Each report already says whether its sender has a majority |
| A dead city's reads "go to the origin", and a dead agent's readers "must use other servers" | Silence cannot tell dead from cut off, and each text picked one | Both give both outcomes |
| No dead server was named | Only an unguarded cache sent its name | An edge sends it in its first `About`s, and then in one of eight. The address stands in until one arrives |
| "0 / 0" and a lag of 0 ms without a majority | Sums and maxima of nothing | "Not known" |
| On a phone, the notice that the node is silent scrolled away | It was a finding like any other | It sticks to the top, with the figures' time |

| Who remembers the dead across a restart | Verdict |
|---|---|
| Nobody, with a note on the page | The page is green in an outage, and alerts clear |
| A file at each intake | The census again, and a replaced intake has none |
| **Ask the other intakes whom they have missed for longer than this one has run** | It rides on the question about disks that each already asks every second, and is empty but for a restart in an outage. Nothing is passed on or stored, so it ends when its source forgets |

Restarting every intake during one outage therefore forgets its servers. A name in every `About` was not built: it is about 15 bytes, 2.5 times a second, from every server to every intake.
