# Cutting the manual

**Problem.** The manual and the README had 42,700 words, against a goal of 35,000. Earlier cuts had packed sentences tighter,
and a model reviewer could no longer follow the pages on recovery, leases and backups.

## Options

| Option | Verdict |
|---|---|
| Pack sentences further | No. That caused the problem |
| Drop users' limits and the promises' exceptions | No. They are what a reader cannot work out alone |
| Delete what `--help`, `/metrics`, the OpenAPI document or another page says | Done |
| Move formats and the design's exact rules beside their crates | Done. It gave most of the cut |

The manual ended at about 34,800 words. **The project's prose shrank by far less,** since the READMEs of crates, modules and the lab
grew by about 6,800 words. They now have the rules of leases, recovery and routes, the wire, and the lists of scenarios and faults.
The former tables of the models' and the promises' READMEs, the changelog's full lists and the page of figures went to this journal.

The three pages for an emergency did not shrink by much, and the one on backups grew. Each now has a table from what the reader
sees to what follows.

## Trials

The author ran the restore on three intakes and one server, and found two faults in the new page. The status says `RESTORED, perhaps with CHANGES LOST`,
which the page did not name. And `publisher push --file` finds the intake by that file's folder, so a backup elsewhere fails.

A model tester then followed three drills on real processes, and all worked. It asked for three mends: which backup is the latest, since `ls` sorts
versions as text; the status's first line under `publishers_frozen`; and how an applied purge stops a hit.

The other pages were checked only for links, and for names that the source lacks. The index of bugs was grouped by title alone.
