# How far to believe a 304

**The problem.** A 304 gave the copy a new start time, as a fetch would. A line-by-line review asked what happens when the 304 is
wrong, and each suspicion became a test against the scripted origin (`crates/proxy/tests/proxy/revalidation.rs`). Six failed.

## A hard purge that arrives after the 304

A page changes twice in one second and keeps its length, so an `ETag` made of time and size, as nginx makes it, stays the same.
The publisher purges hard, which is the remedy for exactly that. An edge that is cut off revalidates, gets 304, and later finds
the purge older than its copy. The old page stays, and every later revalidation renews it. No split is needed: a later soft purge
that overtakes the hard one does the same. Refusing a `Last-Modified` in the second of its `Date` had covered one kind of validator only.

| Option | Result |
|---|---|
| Believe the 304 (until f9bc945) | The outcome depends on the order of arrival, and one outcome is a stale page for good |
| Recognise coarse validators | An `ETag` is opaque, and may also leave out the template or the headers |
| Never revalidate while unconfirmed | Every read in a split moves a whole body, and the soft purge's case remains |
| **Two times in the stamp** | Hard purges go by the fetch of the body. Soft purges and freshness go by the last 304 |

The cost is 8 bytes a copy, and one fetch that the purge would have caused anyway had it come on time. A body fetched after the
purge is still spared. The lab's `no-over-purge` counted a 304 as a fetch, and now dates a copy by its body. It does not know which
of an object's purges were soft, so the gate's and the edge's own tests cover a late soft purge.

## A 304 that says less than the 200 did

Frameworks answer 304 early, before the code that adds the page's tags or `Vary: Cookie`. Taking those headers at their word left a copy that
its tag could not purge, or one reader's page stored for all. Keeping the old tags as well would purge pages that have really lost a tag.
So the edge asks again without validators, and the whole reply decides. An origin that always does this costs two requests a revalidation.

The same goes for a 304 with an `ETag` where the copy had none, or with an earlier `Last-Modified` after a rollback. A 304 also no longer
replaces the `ETag`: a compressing origin sends `W/"1"` with the body and `"1"` with the 304, which let ranges of two encodings be joined.

## A date cannot show a rollback

I had left soft purges to rely on any validator, and trusted a 304 to give its `Last-Modified`. Python's `http.server` gives none.
On real processes, with an older file restored and a soft purge `done`, the withdrawn page stayed. nginx did the same with a
file rewritten in the second of its fetch, at the same length.

| Option | Result |
|---|---|
| Ask by date, and believe only a 304 that repeats the stored date | Two requests each time for origins that leave it out. It still misses a change of template, which leaves the date alone |
| Never ask by date | Every expiry moves a whole body, and the public suite requires the use of a date |
| Ask by date only while the gate says `Serve` | Not enough: the copy expires, a 304 renews it, and a soft purge that arrives late is older than the renewal |
| **That, and such a 304 answers no soft purge** | One flag in the stamp. Soft purges then go by the fetch of the body, as hard ones do |

These were weighed by cases, not measured. The cost is that an unconfirmed edge moves whole bodies from an origin with no `ETag`.

An `ETag` is compared for equality, so it shows a rollback. Two kinds are visibly coarse: one that holds the file's time in seconds,
fetched in that second, and one beside a build tool's fixed date. Distrusting every `ETag` whose `Last-Modified` equals `Date` would
have ended revalidation for applications that send the present time beside a hash.

A browser has the same trouble with the edge: it holds the withdrawn page's later date, and got 304. It now gets the page, which
costs the suite's optimal test `conditional-lm-fresh-earlier`.

## Left as it is

A soft purge, and a read on an unconfirmed edge, rely on an `ETag` that changes with the page. Without a purge, a date still renews
an expired copy after a rollback. A browser can keep a page that changed within the second.
