# A CloudFront item with two paths was `Completed`, and purged neither

**Found by** a model tester of users' reports.

**Seen.** `/index.html /` left both pages old. So did `/a.html","/b.js`, the second tag of `#one #two`, and `/https://shop.example/img/*`.

**Cause.** A part counted as a path only if it was longer than `/`, and had no quote before it.

**Fix.** Quotes are stripped before paths too, and a lone slash is the home page if the list ends there or another address follows. `/AC / DC.mp3` stays one name.
Joined tags lose their signs, and a whole URL in a path's place is purged as itself too.

A model tester found that the first fix left such a URL's list unsplit, and let an image proxy's `/https://HOST/*` empty its host. The list is now split, and the latter gets 400.

**Test.** `no_item_that_a_script_has_mangled_is_completed_and_misses`.
