# What a purge means

**Problem.** Keys were taken literally, and unknown parts of a request were ignored. So `/w/*`, `PURGE /` with
`X-Purge-Regex`, or a page tagged by `Cache-Tags` got a 200 and changed nothing. I tried 32 such requests on a cluster
at `ab9aa33`, reading every edge afterwards. All 32 got a 200 and left the old page. Now 25 purge it and 7 get a 400.

## The rule

Its refusals, its two ways to split tags and the last section have [since been replaced](one-reading-of-keys.md).

Purging too much costs a fetch, and purging too little is a wrong answer. So every reading of a key is purged, and a key
is refused only if a likely reading cannot be expressed. These options were weighed, not measured.

| Question | Choice | Rejected |
|---|---|---|
| `/w/*` | The prefix, which also covers a page of that name | Refusing it breaks W3 Total Cache's "purge all". The price is that a site which purges a reader's path `*` unescaped flushes that folder. |
| Other patterns | Spelled out into keys, or refused | Matching on edges needs the pattern on the wire, and a scan. Widening `/w/*.jpg` to `/w` turns `/*.css` into a flush of the site. |
| The parser | `regex-syntax`, and a walk of its tree | One template for each client misses the next client |
| A literal `*` | `%2A`, which already had the same fingerprint | A flag would exist only in our own API |
| The tag `big hat` | Its words | [At first](fingerprints.md) it stayed whole, to spare strangers. But `w x` is as often two tags, and an edge cannot index every run of words. Edges still index whole items, so saved purges keep their meaning. |
| `auth0\|17` | Split by the intake alone | If edges split it too, a purge of one user would reach every user |
| `URL,200` in a list | Whole, and cut at the comma | Refusing commas breaks lists of image URLs such as `/w_100,h_80/a.jpg` |
| Unknown headers on `PURGE` and `BAN` | Refused, unless listed as harmless | A list of harmful ones was what failed |
| Unknown headers elsewhere | Refused only if a word in the name suggests picking pages | The keys have a fixed place there, and a gateway's own header must not stop purges |

Brackets, bars, `$` and `+` are common in real URLs (`/wiki/US$`, `/music/Dr.+Dre`), so they count as a pattern only in
company, as in `(a|b)` and `[0-9]`. A pattern with none of the signs, such as `/a$`, is still taken literally.

## The scanner

The `requests` fuzz target compares hyper behind the tap with hyper alone, under any cuts. On the released tap it failed
on its own seeds. After a chunked or pipelined request the tap gave up, and hyper cut the next target at `#`, so a purge of
the tag `a#b` purged `a`. [The guess](intake-hot-path.md) that going blind only refused odd bytes was wrong.

The tap now stops each read wherever a request may end. Fuzzing then found that masking only the odd bytes could turn a
valid URI into an invalid one, so hyper now sees only slashes.

1. `d404a51` held every body back until hyper gave its length. That brought back a second buffer for each connection.
2. The tap now also reads `Content-Length`, when a head comes in one piece, and passes that much along with it.

`benchmarks/intake/run.py --intakes 3 --seconds 3 --cases crowd batch`, three runs each in turn. The machine was overloaded
(load average 57 to 70), so only the costs mean anything. The last two columns include the new reading of keys.

| | Going blind | Holding back | Reading the length |
|---|---|---|---|
| MiB resident, 8,000 connections | 207, 203, 203 | 268, 254, 253 | 204, 205, 202 |
| µs of processor a request | 46, 51, 55 | 51, 56, 50 | 41, 51, 50 |
| µs of processor a URL, in batches | 0.46, 0.58, 0.52 | 0.55, 0.56, 0.61 | 0.58, 0.57, 0.54 |

The final tap passed 16 million inputs in five minutes, from the corpus of a seven-minute run on the one before it.

## A Cloudflare prefix that ends inside a name

Cloudflare's guide lists only whole segments as prefixes, and also says that "any asset that starts with" one is purged. So `shop.test/img/hero` may mean
`/img/hero-1.jpg`, and copies carry keys only for whole segments.

| Way | Cost |
|---|---|
| Refuse a prefix with no final slash | Every example in Cloudflare's guide would get 400 |
| Purge the folder above it | `shop.test/blog` would drop the whole site |
| A key for each segment's first letter | Up to twice the keys on every hit, and stored copies lack them. Not built |
| **Purge the prefix, and the folder above it softly** | Chosen. Each other page there is revalidated once, and keeps its body |

A page that only starts with the prefix thus relies on its origin's validator, as in any soft purge. The history shows both parts.
