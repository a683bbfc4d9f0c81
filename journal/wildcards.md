# A wildcard at the end of a URL

**Problem.** CloudFront's users purge `/blog*` and `/img/hero.jpg*`. The first got 400, and the second emptied `/img` with no word of it. Copies have keys only for whole segments.
The goal was to miss nothing, to spare 95% of a folder's other names once a stem has eight bytes, and to cost at most 2% of hits a second.

**Decision.** A wildcard purges its folder or host, and `widened_to` says so. No design met both figures. So `/index.html*` empties its host, where `/index.html?*` purges one page.

## Two designs

Both give a copy keys for some beginnings of each name in its path, and a purge would name the longest that its stem has. `f9aa97f7` has the copies' side of both, and `ac850a8d` took it out. The purges' side was not built.

- **The ladder:** 8 and 16 bytes, and the first two digits past the eighth byte.
- **Every byte** from 8 to 32.

Both also have 4 bytes of the first name, for `/blog*`. This is the share of all stems of eight bytes or more that spare 95%, worked out from the names alone. Each folder has about a thousand.

| Names | 8 alone | 4, 8 and 16 | The ladder | Every byte |
|---|---|---|---|---|
| Python packages | 100% | 100% | 100% | 100% |
| Debian's shared libraries | 72% | 93% | 93% | 100% |
| `2026-01-15-title`, made up | 100% | 100% | 100% | 100% |
| `product-123`, made up | 0% | 0% | 100% | 100% |
| `photo-0123.jpg`, made up | 14% | 14% | 100% | 100% |
| `Screenshot_2026-01-15_093000.png`, made up | 0% | 0% | 0% | 100% |

Any byte can be the one in which a folder's names differ, and a copy cannot know which.

## What a hit pays

One cache on one core held 50,000 pages such as `word-word-123.html` under each design, and under none. A reader changed design every 20 ms, for three runs of 24 s. These are release builds on a busy 32-core machine.

| Hits a second, against no new keys | The ladder, up to 5 more keys | Every byte, about 16 more |
|---|---|---|
| The built-in edge | -6.5, -6.1, -7.1% | -16.0, -16.2, -18.3% |
| nginx | -2.4, -2.7, -2.8% | -13.7, -12.4, -13.0% |
| Varnish | -2.1, -2.7, -2.8% | -8.3, -8.1, -9.2% |
| Traffic Server | -2.1, -1.7, -2.1% | -8.9, -8.6, -7.9% |

Most such keys belong to one copy, so each is [a cold line of the index](a-guarded-hit.md), and takes a slot there. With names of 14 letters the ladder adds only two keys, and the built-in edge still lost 2.2, 3.5 and 1.9%.

Two earlier methods misled. Turns of a second gave quartiles up to 48 points apart. And with each design's pages filled in turn, as that commit's benchmark does, nginx seemed to lose 3.5 to 5.7% to the ladder.
A control with no new keys lost as much, since nginx served the pages that it had stored first faster. The table is from a shuffled fill. The two-key figures are not, but the edge's control was between -0.3 and +2.2%.

## Weighed, and not built

| Way | Why not |
|---|---|
| Few keys, and the intake lists every way that a stem may go on to the next | Three unknown bytes take over a thousand purges, even in eleven classes |
| No new keys. After a wildcard in its folder, a hit looks up each beginning of its name in the ledger | It is exact, and free until used. But each bystander then pays such cold look-ups until it is fetched again, an edge with no disk needs a ledger, and a shield could no longer vouch for the folder's key. It is the one to try next |

Any design must also reach copies that lack its keys, and modules of an earlier release, which can still open the gate.

- To judge an old copy by its reader's new keys asks the ledger, so every copy older than that would be dropped at the upgrade.
- To give new copies another key for the folder, and purge the old one with each wildcard, misses the prefixes that old logs still hold, such as a waiting `again_after_s`.

Widening needs neither, since every release has the folder's key.

## Reading the star

[One reading of keys](one-reading-of-keys.md) refused any pattern that only the host covers, lest a template's bug empty it. That stands, but for a path whose only wildcard is at its end.
In a regular expression `/blog*` also matches `/blo`, so its stem is a letter shorter. `^/news` with no star is still refused.
