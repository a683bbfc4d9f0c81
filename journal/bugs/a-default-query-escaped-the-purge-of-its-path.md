# In nginx, a default query escaped the purge of its path

**Found by** a model tester of clients. With `set $key $uri?page=$page`, where a `map` gave the default 1, a purge of `/list` left the copy that it shared with `/list?page=1`.

**Cause.** nginx cannot repeat a `set`. The module found the reader's query in the value, and took it that the bare URL has another key.

**Fix.** It concludes that only if the config has read the query whole, and has no variable that could have supplied any of it. In doubt, the purge of the path counts.

**Cost.** A purge of a path also removes its queries' copies if a `set` or `proxy_pass` builds those from single arguments.

**What is left.** An `if` or a `rewrite` that only the bare URL takes leaves no trace in another reader's request. Running the rewrite phases again would repeat their side effects. It is a known issue.

**Test.** `test_a_purge_of_the_path_reaches_the_query_that_is_its_default`.
