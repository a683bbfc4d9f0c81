# In nginx, a subrequest to the cache behind dropped the reader

**Found by** a model tester of the modules, before a release. With an `auth_request` or a `mirror` that went to a guarded Varnish, readers got no reply.

**Cause.** The module took the internal location's name for a reader's URL. It then refused the reply with a call that ends a subrequest's whole connection.

**Fix.** A mirror is not judged, since nobody reads its reply. An `auth_request` is purged by the URL that is sent, so it needs only the reader's host. A refused fragment fails as if its backend had.

**A twin.** The test showed that a fragment renamed by `rewrite` was not refused at all. It is now judged by the URL that its page names.

**Tests.** `test_an_auth_request_or_a_mirror_may_go_to_the_cache_behind` and `test_a_renamed_fragment_fails_without_its_page`.
