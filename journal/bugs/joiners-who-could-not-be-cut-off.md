# Readers who could not be cut off got a page whose purged tag was yet to come

**Since then,** [no reader joins such a body](../bodies-that-await-trailers.md). That replaced the fixes and tests for joiners below, and closed what they left open.

**Found by** model testers of the cache modules, and by the model that fixed their first find.

**Seen.** A tag comes in an unannounced trailer, and its purge is done while the body is still arriving. A reader who then joins that body must have its reply broken off. These had the old page whole.

| Reader | Cause | Fix |
|---|---|---|
| An ESI page or an HTTP/1.0 reader at Traffic Server | Data that ended like a last chunk counted as a harmless end | A body counts as arriving until Traffic Server's own parser has ended it |
| HTTP/1.0 at a Varnish child | Its reply ends when its connection does | The connection is reset. Traffic Server does so too, since sending such readers to the origin had made each fetch a large page for itself |
| One with `If-None-Match`, at Traffic Server or a Varnish child | A 304 is whole at once | It gets a 200, which can be broken off |
| A `HEAD` at either | The same | It goes to the origin |
| An ESI page at a Varnish child | A fragment that breaks off leaves the page whole | The page waits for the fragment's end, and looks it up again if that was dropped |

**Cost.** While a body of unknown length is arriving, a conditional reader gets all of it. So does a reader of a range at a Varnish child, and an ESI page there sends such a fragment only once it is whole.
A proxy that turns a reset into an orderly close hides it from an HTTP/1.0 reader, as it would for any broken reply.

**Tests.** `test_no_reader_who_comes_after_the_purge_gets_the_old_page_whole` for both caches, and `test_readers_who_can_be_cut_off_share_the_fetch`.

**The fix's own bug.** A model tester of the fixes found that a Varnish child ignored ranges and conditions for a whole copy, for as long as its first reader was paused.
The module took the fetch's state for a sign that the body was arriving, but a streaming reader keeps that state. It now asks Varnish whether the fetch has ended.
The test is `test_a_whole_copy_answers_conditions_and_ranges_…`.

**A second one.** A model tester of the modules found ESI pages with their fragment cut or missing, with no purge at all: 30 of 90 that joined its fetch, and none before the fix.
A dropped fragment was passed, and a pass goes straight to the origin, whose trailer Varnish fails. The module now restarts such a request once, so that it misses and goes through the shield.
The test is `test_an_esi_page_that_joins_a_fragment_…`. With ten pages at once, 5 of 90 were still wrong. The likely cause is that their new fetches join each other at the shield, which breaks them off.
That remainder has no test of its own. Undoing the wait would end it, but would bring back the purged fragment.

## Still open

The tester of the fixes also found readers whom the fix misses. A child's own fetch may join another's at the shield, which can only break it off at its end.
By then an nginx child has answered 304 from the head, and an nginx or Traffic Server child ends an HTTP/1.0 reply in order. A Varnish with no shield answers 304 from the head of its own open fetch.
Each has an expected failure: `test_a_child_that_joins_at_its_shield_…` and `test_without_a_shield_a_joiner_…`.
Under load the tester also saw old `HEAD`s at nginx children and at that Varnish, and old 304s at Traffic Server children. Those have no test.

No fix was built. A shield could refuse such a join, or hold the child's head until the body ends. It would have to do so for every page of unknown length,
so each child would fetch a slow page from the origin, or wait for all of it.

## Attempts that were undone

| Bug | What was built | What it did |
|---|---|---|
| An ESI page at a Varnish child got the old fragment | `vcl_hit` passes it at once | The page was new. But 20 readers of one ESI page made 20 requests for an ordinary chunked fragment, and had made 1 |
| A joiner's reply breaks off, even if nothing was purged | Traffic Server lets nobody join | The expected failure passed, and no reader shared the fetch of an ordinary large page |
| The same | A Varnish child does not stream a shield's reply of unknown length | The head of a page that takes 3 s came after 3.2 s, and had come after 0.02 s |

A cache cannot tell such a page from an ordinary one before its trailer, which may also say `private`. So each of these costs every chunked page. Announcing the trailer avoids the broken reply.
