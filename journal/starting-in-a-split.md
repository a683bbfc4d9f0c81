# An edge that starts in a split

## The problem

A new edge emptied its cache at its first grant, so that it needed no history. In a split that grant comes at the heal, and all that the edge had fetched
was lost, uncounted. On nine real processes, an edge that restarted in a cut-off Europe had 0 hits of 19 after the heal.

## Options

To keep a copy, the edge must read every purge that was sealed after the copy's fetch began. The question is where to start reading.

| Option | Verdict |
|---|---|
| Ask the logs for everything since the edge's uptime | Not built. If the edge's clock had stopped, it would skip purges, and serve stale copies for good. No other single clock fault does that. |
| Read the whole logs | Not built. That is up to 1.8 GB, and proves nothing once retention has dropped a frame. |
| Start from the first digest that it hears | Chosen. Every position in a digest was sealed before it was heard, whatever any clock does. |

Any cut-off neighbour or intake can supply that digest. The same run now has 19 hits of 19, and the one purged page is new.

## What is left

An edge that hears no node at all still loses what it fetched until it does. It now logs that, and counts it in `late_starts`.
An edge whose first digest is from a node that is far behind must read as much as that node.

## The first second

A new edge emptied its cache again at each grant until its first lease, to spare itself the frames since its first word. It now reads them, which takes a pull or two, and one state is gone.
It still starts from the grant if some stream is more than 1,024 frames or an epoch ahead of that word, since a peer that is a day behind must not make it read a day.

## A grant that could not be used

The outside check found an edge that lost all its copies after it restarted 2 s into a split. Its head's lease was still running, so every answer carried the same old grant. A newcomer cannot date such a grant, but each one emptied its cache again,
for 6 s. The scripted test had only cut the city off 7 s or more before. A grant now empties the cache only if it demands more than the edge had heard of when it last did so.
