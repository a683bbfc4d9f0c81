# In nginx, an unrelated `set` made a purge drop queries

**Found by** a model tester of the modules, before a release. With a key from a `set`, and `set $skip_cache 0`, a purge of `/list` dropped `/list?page=10`.

**Cause.** Any variable whose value occurred in the query counted as a possible default.

**Fix.** While it reads the config, the module notes which variables a `set` or a `rewrite` can take text from. Only those count against a `set`.

**What is left.** nginx keeps the script of a `proxy_pass` private, so there every variable still counts. And `set $q $args` looks like a default. Both purge too much, and have tests that are expected to fail.

**Rejected.** Matching only whole values would miss a default such as `size=${width}px`.

**Test.** `test_an_unrelated_variable_has_no_part_in_a_key_from_a_set`.
