# `larkspur_url` gave 502 in front of a cache

**Found by** a model tester of the modules, before a release. With `larkspur_url example.com$uri` and a guarded Varnish behind, every URL with a query got 502.

**Cause.** `$uri` has no query, so the module took it for another page whose purges Varnish must obey.

**Fix.** nginx keeps no copy of such a reply. So the cache that has the copy says whether a query shares its path's, as it does without the directive. Another host or path is still refused, and the log now names the directive.

**Cost.** A purge of the path leaves a query that the cache behind keeps apart.

**Test.** `test_larkspur_url_may_drop_the_query_but_not_name_another_page`.
