# A query that `try_files` or `error_page` supplied escaped the purge of its path

**Found by** a model tester that compared random nginx configs with and without the module.

**Seen.** With `try_files $uri /app$uri?page=$page` and a default of 1, readers of `/list?page=1` kept the old page after a purge of `/list`.

**Cause.** The new query contained the reader's, and the config had read `$args` somewhere, so the replay guessed that it was a copy.

**Fix.** The replay has nginx work out those directives' URLs. If none leads to the request's path, or several disagree, the query counts as the same for every reader.

**Cost.** Each internal redirect or subrequest copies its variables once more. This was not measured. The module now knows the settings of `try_files`.

**Test.** `test_a_purge_of_the_path_reaches_the_default_that_a_fallback_makes_and_no_other_query`. In 1,983 of the tester's random cases, missed purges fell from 3 to 0, and needless ones from 31 to 27.

**Rejected.** Counting each guess as doubt. Under the common `/index.php?$args`, a purge of a path would have dropped all its queries.
