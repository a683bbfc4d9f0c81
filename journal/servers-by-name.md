# Servers by name, and draining them

Nobody could ask which server was down, and planned work on a city paged. Every intake already heard each server's name, health and progress, for the counts in receipts. So the list is a view of that, and adds no message.

## The list

Building 20,000 rows in one turn would hold up the intake's push. The protocol thread gives one city a turn, and an HTTP thread filters and sorts. The cursor is a name, so it works at any intake.

A restarted intake has never heard a dead server. There were three ways to tell it:

| Way | Verdict |
|---|---|
| As before: every second, each intake sends each other a summary of each city, with at most 8 names | It cannot fill a list. Without the cap, a continent that is cut off would be sent again every second |
| Keep the servers on disk | It would survive a restart of all intakes, but not an empty disk, and a server that left cleanly meanwhile would be shown as down |
| Copy each other intake's silent servers into its own record, at the start and once more when it hears everyone | Chosen. They then age, return and are forgotten by the same code as the rest, and the summaries and their merging are gone |

## Draining

| Where the mark is kept | Verdict |
|---|---|
| On the server, as a file or a signal | It needs a login on each, and a server that has died cannot be marked |
| In the intakes' memory | A restart in the night would page |
| In the table of publishers | Chosen. It is saved by a majority, is in the audit record, and reaches the edge, which can then fail `/readyz` |

It is not in the table's file, so a drain outdates nobody's edit, and a restore forgets it. It has no expiry, since that would send readers to a server in the middle of its repair.

The city's figures leave draining servers out at their source, so no alert on a city had to change. An unguarded cache stays in: it holds every publisher's receipts, drained or not.
`draining` is a field beside `state`, because an operator must see that a drained server is `serving` again before ending the drain. Leases and receipts never read the mark.
