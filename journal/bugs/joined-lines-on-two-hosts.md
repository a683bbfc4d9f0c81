# Two joined lines with no scheme, on two hosts, purged neither page

**Found** by a model tester of clients. A list with `news.example/x/shop.example/y` and `shop.example/z` exited 0, and both pages of the first line stayed.

**Cause.** In a key with no scheme, the command looked only for that key's own host.

**Fix.** It looks for every host that a key of the command begins with, and takes the longest.

**Cost.** A list of prefixes with no scheme is refused if one has another's host as a folder. `--prefix` takes it.

**Test.** `keys_that_have_run_together_are_also_read_apart` in `crates/client`.
