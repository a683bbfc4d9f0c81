# An operator's config runs once

It replaces the parts of [Fetching through a shield](shields.md) that are about Varnish and nginx as shields. The demand and the floor of dates stay.

**The problem.** Release 0.4.0 let any of three caches be a shield for any other. A request then passed through two operators' programs, and Larkspur tried to prove the pair equal to one by reading
VCL and nginx's private structs. A model review counted 55 of the journal's 288 bugs in that family. After all were mended, model testers showed twelve more with public configs, among them one reader's page for everyone
and a guarded page for guests. Each fix had added a flag: the demand had nine, the label five, and the C interface 71 functions.

**The aim**, as one sentence that a test can check: a child's reader gets what it would get with no shield, and the origin gets no more requests.

## Who may be a shield

| Option | Result |
|---|---|
| Go on reading configs | Whether two programs equal one is undecidable, and the rate of new bugs did not fall |
| Varnish or nginx with a config that Larkspur supplies | Operators will edit it, and a module cannot tell. Both caches also change replies by themselves: gzip, `Age`, ESI, ranges |
| No shields | Twenty children cost twenty requests, and 4,000 cost 4,000 |
| **Only the built-in edge, which alters nothing** | The config runs once, at the child. Old set-ups must be changed, and fall back to the origin until they are |

## What the shield may share

A shield stores a reply before the child's rules have seen it. So there are two ways to go wrong.

**The child withholds a reply because of the reply.** Then every child withholds it. The label says whether the reply is the request's *own* or a *shared* copy, and a child that would not store a shared one asks the origin.
That is one origin request for each read, as with no shield. An own reply needs no judgment at all: it is the origin's, headers and tags included, so its label is only a signature.

**The child withholds a reply because of the request**, or sends a header that its key lacks because all its readers have the same, such as a region. The shield would give that page to a request which the child sees no reason to refuse.

| Option | Result |
|---|---|
| The key has the child's key, `Cookie` and `Authorization` | A rule on `X-Member`, or two children with different `X-Region`, leak |
| The key has every header | No two browsers share |
| Share only once the first child has said that it stored the reply | It needs a second message, which neither cache can send after its rules have run, and it costs waiting children a round trip |
| **The key has every header but a fixed list**: those of browsers, addresses and tracing | An unknown header costs sharing and never a page. For the listed ones `Vary` decides, as in any cache |

What remains is a rule that withholds by a listed header or by the reader's address. nginx can run such a condition before the request. Varnish cannot, so one reader of VCL stays: which headers `vcl_backend_response` names, and whether it reads an address.
I tried to find a way to run the rule in place of reading it, and found none that acts before the first leak.

## Which copy is new enough

Release 0.4.0 had three rules for this, each from one bug. They are now one number in the demand: the origin must have vouched for the copy since this child last had the page.

| The child last had the page | Why an older copy will not do |
|---|---|
| In the copy that it replaces, which is purged or expired | Another shield's may be an earlier version without the tag. And a child whose lifetimes are shorter than the origin's would otherwise never refresh its shield |
| From the origin or a spare shield, in a copy that it may since have evicted | The same, so that time outlives the copy: in the agent's index, or in a table of the built-in edge |

A tag that only the child's config adds is unknown to the shield. The child checks it in its own ledger of purges against the age of the shield's body, and asks the origin if in doubt.

## The three known issues

| Issue | Options | Chosen |
|---|---|---|
| After an eviction, a child went back to its shield's earlier version | One time for the whole child would have every page checked after each blip. A record of every fetch would fill any table. Distrusting every copy from before the child's start would end the main use of a shield, which is to fill new servers | A time for each page, written only when the shield was passed over. A server that has lost that memory is like a new one, and is among the assumptions |
| A refused purge that only the child had was undone, if its intake lost the frame | Four ways at the child [had failed](bugs/a-refused-purge-can-be-undone-at-a-child.md), since the shield can learn of the write-off first | The shield does it. A frame that covers other positions was sealed after any purge in them, so a child gets no copy that the origin last vouched for before that frame. It costs a check of each shared copy when an intake restarts |
| A child dropped a body that it had fetched in a split, after the purge | Backdating the copy to the last purge that the shield answered needs no new rule, but lets a hard purge act as a soft one within that purge's doubt. Comparing every hard purge with the body's age [drops bodies at ordinary soft purges](bugs/copies-fetched-in-a-split.md) | The comparison, for copies from before the last late purge only. That is one word in the gate |

## Requests go as they came

I first meant the shield to strip a child's validators and range, as it does a reader's, and to revalidate its own copy. Both break the aim.
A whole fetch of a page that turns out private costs a second request for the range. And a body that a 304 has renewed is an earlier reader's, so a child that withholds it asks the origin again: two requests for one.
So the request goes unchanged and once. A range is part of the key. A 304 renews the shield's copy only if the child asked about that very copy.

The price is that a shield which has lost its copy learns nothing from its children's 304s, until a child without a copy comes or the page changes.

The shield adds no `Age` either. The label says how long it has held the copy, and the child backdates its own after its config has run. That replaces guessing whether a VCL's lifetime allows for age.

One case costs the origin more. If it gives the shield no reply, the child tries it once itself, since only then are its reader's error page and stale copy what they would have been.

## What the property found

`tests/caches/compare.py` draws a config and seven pages, and sends 200 reads and purges to three children with no shield and to three with one. Every reply must be the same, and the second fleet must never have cost more.

| Run | Result |
|---|---|
| The first, of 84 cases | Three cost the origin one request more. A shield whose origin gave a 500 fell back to its own copy, even one too old for that child, which then asked the origin. A child now gets the failure |
| After that | 290 cases passed, in three runs whose seeds partly overlap |
| With only `Cookie`, `Authorization` and `Range` in the shield's key | 7 of 19 cases fail |
| With a child that takes a copy which its config withholds | 1 of 19, and 4 once such a page names its read |

I had also compared ranges of bodies that Varnish streams. Those differ with no shield too, by how much has arrived.

Writing the test showed one more thing. A shield asks the origin of the request's `Host`, where a child's config may have one backend for all hosts and no host in its key.
Another publisher's page could then have been stored for this one's readers. So a copy that came through a shield is never given to another publisher's reader.

A model tester then showed four things that the comparison had not drawn: [the version of HTTP](bugs/a-shield-asked-in-another-version.md), [a header for the fetcher alone](bugs/a-shields-copy-passed-for-a-fetch.md),
[one that comes on a 304](bugs/a-withheld-header-came-on-a-304.md), and [a slow page](bugs/a-slow-page-was-fetched-twice.md). It now draws the first three, and at once found [a fifth](bugs/a-304-that-was-not-kept-passed-for-a-fetch.md).

Sharing is as it was. These are origin requests for 12,000 reads at 12 children, from one run each of a development build at a load of 50 to 110:

| | Built in | Varnish | nginx |
|---|---|---|---|
| 1,000 pages once at each child, in a burst | 1,001, from 1,000 | 1,001, from 1,000 | 1,000, from 1,000 |
| Ten hot pages with no majority | 1,185, from 1,186 | 1,186, from 1,211 | 1,186, from 1,213 |
| 1,000 pages by Zipf's law with no majority | 8,070, from 8,077 | 8,053, from 7,619 | 8,062, from 7,680 |

The last row is 5% worse for Varnish and nginx, which now have the built-in shield's figure. The switch removed 2,743 lines of Rust and added 1,389.
