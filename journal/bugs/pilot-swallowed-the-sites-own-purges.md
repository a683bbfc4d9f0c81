# A `PURGE` sent to an observing cache got 200 and purged nothing

**Found by** a model tester of the pilot.

**Seen.** With the manual's lines that pass `PURGE` to the intakes, an observing Varnish or Traffic Server answered 200, and served the old page until it expired. nginx had the same code.

**Cause.** The request was diverted whatever the mode. So the cache's own purge never ran, and Larkspur's was not enforced.

**Fix.** While any host is observed, the request goes to an intake, and then through the cache's own rules. The sender gets the intake's answer, once those have ended. Any host counts, since a ban need not name the host whose pages it removes.

- Varnish restarts the request, with `req.restarts` at zero so that it can still switch to a label.
- nginx runs its phases again on the same request.
- Traffic Server sends itself a copy from the sender's address, and holds the answer until that closes.

| Option | Why not |
|---|---|
| Do not divert it | In a mixed fleet it would get 200 and reach no enforcing server |
| The cache's rules first | A labelled VCL or a slow origin could then keep it from the intake |
| Give the sender those rules' reply | A site with no such rule would get its origin's 501 for a purge that was saved |
| A subrequest in nginx | It skips `allow` and `deny`, so a stranger could purge |

**Cost.** Such a purge takes 2 ms longer in nginx and 10 ms in Traffic Server, and more if the rules pass it on. It can now reach an origin, as it would with no module, but without its token. Varnish does not pipe it, since a pipe would take the intake's answer away.

**Tests.** `tests/caches/test_observing_purges.py`.
