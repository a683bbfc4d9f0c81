# One reading of keys

**Problem.** Every round of testing found another key that got a 200 and missed, or an ordinary key that refused its batch. Each was mended where it showed,
so 0.4.0 had two splitters of tags, and refusals that guessed. Model testers then showed six more on real clusters:

| Sent | 0.4.0 | Kind |
|---|---|---|
| The tag `tx_news`, for a page with `;pages;tx_news;` | 200, and the page stayed | Two splitters |
| `?amp=`, which a client had made of `?amp` | 200, and the page stayed | A reading was missing |
| `/full/198,/0/default.jpg` | 400 for the batch | A guess refused |
| The tag `/dist/*`, and `?populate=*` | 400 for the batch | A guess refused |
| The Cloudflare prefix `/test-page` | The whole host was revalidated, unreported | A reading that nobody means |
| `explain 'URL?*'` | "No copy" | A third reader |

## The rule

A key is purged in every reading. The likeliest must be valid and on one of the publisher's hosts. The others are guesses: one that cannot be purged is dropped, and refuses nothing.
Limits count keys as they were written, and a request with over 10,000 readings is saved in parts, as one with `www` aliases already was.

One case is left where a reading cannot be purged at a sane cost: a pattern that only the whole site would cover.

| Key | Refuse, as before | Take it as text | Purge what covers both | Chosen |
|---|---|---|---|---|
| `/api?populate=*` | Refuses real URLs | Misses `?utm_source=*` | The page with every query | Both |
| `/img/*.jpg`, `/wiki/A*` | Refuses real URLs | A silent miss | The folder | Both. `understood` names the folder |
| `/*.css`, `/${slug}` | Few real URLs are so | A silent miss | A template's bug empties the host | Refuse |
| The tag `/dist/*`, or any tag through another's API | Refuses Fastly's own recipe | As the vendor does | Everything | Text |
| The tag `article-*` through our own API | New code learns at once to write `%2A` | A silent miss | Everything | Refuse |

The price of the second row is that `/wiki/Sagittarius_A*` empties `/wiki/`, unless its star is escaped. A caret no longer counts as a sign, since IIIF's image URLs have them.

## Tags

`Tag::readings` reads both a page's headers and a purge. Blanks and commas always separate. A semicolon, a bar, a quote or bracket at either end, and a percent, HTML or backslash escape each count both ways.
The parser of `Cache-Groups` went, since that is only a list with quotes and backslashes.

Cutting at bars on both sides has a cost, [which kept it out before](what-a-purge-means.md): a purge of `auth0|17` now reaches `auth0|18`.

| Way | Why not |
|---|---|
| Cut only the purge, as 0.4.0 did | A page with `a\|b` is missed by `a`, in silence |
| Cut only the page | A purge of `a\|b` misses the pages of `a` |
| Give parts a fingerprint of another kind, so that two parts never match | It doubles every purge or every copy's tags, and `a\|b` must reach `a\|c`, which is the same case as the two users |
| Cut a line at bars only if it has no other separator | One more guess, and origins mix separators |
| **Cut both, but never at an escaped bar** | Chosen. A needless fetch is the lesser harm, and `auth0%7C17` names one user |

`+` stays a letter. Drupal's hashed tags are base64, and their pieces would be one or two letters long.

`crates/keys/tests/tags.rs` writes lists with ten separators, five quotes, six brackets and four escapes. A purge must reach a page **exactly** if they share a tag, so junk readings fail too.
A model of 0.4.0's rules missed 28,514 of 30,771 such pairs, and matched 1,338 of 69,229 strangers. Those figures show how hostile the generator is, and not what origins send.
A second property holds the new rules to whatever matched in 0.4.0, against both its copies and its logs. The suite runs 20,000 cases of each, and I ran two million.

The long run found four faults that the short one had passed. Cutting `\"a\"\u00a0\"b\"` at its quotes left `u00a0`, which strangers shared. The others missed copies of 0.4.0, by cutting in another order than it had.

### Two cuts too many

A model tester then found that a purge of `Post:{"id":"100"}`, which is Apollo's cache key, or of `product%3B100` removed all 20 sibling pages, where 0.4.0 removed one. Words were cut at inner quotes, which gave `id`,
and at semicolons after their escapes were undone. The property could not see it, since no two of its tags had a word in common.

Now nothing is cut at a quote. Every list has another separator between its quotes, and trimming the ends finds the rest. Semicolons are cut before percent escapes are undone, as bars were.

That has a price. `a%3Bb` cannot be both one tag and a list, so **a purge of `a%3Bb` no longer reaches a page tagged `a`**, as it did in 0.4.0, and the generator no longer escapes the semicolons that join a list.
Cutting only the purge there would keep that match, but then no spelling would purge `product;100` and spare `product;101`. `%20` and `%2C` still separate, as in 0.4.0: a purge of `big hat` is two words, and must reach `big%20hat`.

A third property bounds the excess. Two tags of any punctuation that differ only in a number never reach each other, if the purge escapes its bars and semicolons. It fails on the earlier code, and two million cases of each property pass.

### What it costs

Plain keys take the same single pass as before; I did not time them again. Hostile ones I did, with `larkspur purge` on a 4 MB list and a busy machine. Ten tags of 400 KB, each with four layers of escapes and three kinds of separator,
took 7.9 s of processor against 0.2 s in 0.4.0. They gave the same few readings over and over, so no limit saw them, and an intake's thread would have been held that long.
Now repeats count as steps, a request may take 320,000, and it is charged for them even if it is refused. That list gets 413 after its first key, in 0.4 to 0.6 s.
An origin's header of that kind still costs an edge on each fetch. The worst of 14 shapes of 400 KB takes 0.2 s to read, with or without the cut at quotes, against 4 ms for plain tags (best of five, a busy machine, no fingerprints).
I found no simple bound. Stopping after so many readings leaves 0.1 s, since one long word gives under 100 readings and 17 MB. Dropping readings is a silent miss. Not caching such a reply
would need a new limit in both readers of headers, and make every read a fetch.

## Queries

| Way | Why not |
|---|---|
| Spell `?amp=` as `?amp`, and `+` as a space, in the fingerprint | Old copies and logs have the old fingerprints, so copies and purges would both carry two. That adds a key to the hit path of three caches |
| Purge every query of such a page | `/?s=a+b` would empty a WordPress site whose pages are `/?p=1` |
| **List the spellings at the intake** | Chosen. At most 16, no cache changes, and old copies match. Past three empty parameters it is every query |

A client that drops a repeated parameter still misses. No server can tell that from a purge of the page with one value.

## Cloudflare's prefixes

[The soft purge of the folder above](what-a-purge-means.md#a-cloudflare-prefix-that-ends-inside-a-name) is gone, with its second order and second record. It rested on "any asset that starts with", in Cloudflare's guide.
The same paragraph says that a prefix purges a directory, all its examples are whole segments, and the limit is on path separators. So code that works there cannot mean `/img/hero-1.jpg` by `/img/hero`. I had no account to try it on.
Sparing only the top level would have passed the script, and left `/news/a` revalidating all the news.

## What still differs

A list file can have columns, and lines that have run together with no scheme between them. Only the command sees a list, so it still adds those readings. Joints at a scheme moved to the intake, where every API gets them.

A spreadsheet with an open quote, or with no telling which column has the keys, is still refused with its line. Purging every cell would send referrers and other sites' links, which get the list refused
less clearly, and a person is there to mend the file. Four lists were saved again in 147 ways, as Windows and spreadsheets do. Each kept its keys or was refused with the cause, except for two things.
Accents that were saved apart from their letters would have missed, so that is now one more layer on both sides. And the refusal of a title above a sheet of tags did not say where the heading belongs.
