# A label without keys hid that the reply was shared

**Found by** a model tester of the fixes to shields.

**Seen.** An nginx shield with `proxy_cache_valid` and `ssi on` stored an account page that had no caching headers. Its children would never share such a page, yet Bob got Alice's.

**Cause.** Only a label with keys said whether the reply had been fetched for this request. One without them meant both "not shared" and "shared, but its keys are not known", and children took it for the first.

**Fix.** A label without keys says so too, in the word that it had left zero. Release 0.3.0 reads it as before.

My first version said so of every reply that came from a copy. The same tester then found children serving raw ESI templates: the shield had marked a public page `no-store` for browsers, so they asked the origin, which has only the template. A reply that the shield had composed was therefore called the reader's own, which [left a leak](children-shared-a-page-that-their-shield-composed.md). nginx looks for SSI markup in the copy, to tell those from pages that SSI leaves alone.

**Cost.** With `ssi on`, an nginx shield searches a copy once more for each child.

**Tests.** `test_a_child_shares_nothing_that_only_its_shield_would_store` and `test_a_child_never_takes_a_template_for_the_page_that_its_shield_assembles`.
