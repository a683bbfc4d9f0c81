# nginx's `mirror` leaked a purge's token, and kept children from caching

**Found by** a model tester of clients.

| Seen | Cause | Fix |
|---|---|---|
| A mirror's backend got a `PURGE`'s token | The purge location inherits `mirror` and `auth_request`, whose subrequests have the request's headers | A purge's subrequests get no headers |
| A shield's children never had a hit | `preserve_body` was taken for the mark of an assembled page, and `mirror` sets it too | Only what a header filter sets counts |

**Cost.** An `auth_request` that needs a header of a `PURGE` now refuses it. Say `auth_request off` in the purge location, where the intake checks the token anyway.

**Tests.** `test_no_subrequest_gets_a_purges_token` and `test_a_shields_mirror_does_not_keep_its_child_from_storing`.
