# A first file on new machines passed for a new network's

**Found by** a model tester of the manual's assumptions.

**How it showed.** A token in the first `publishers.jsonl` was revoked, and every intake was lost. New machines were given that same file, with no server in reach. The token worked at once.

**Cause.** The mark that an intake leaves beside the file was lost with the machine, and its lack was taken for proof of a new network.

**Fix.** `larkspur init` writes the time into `secrets.toml`. Once that is over a day old, the lack of a mark proves nothing, as in a read-only folder. A first file with a token then waits for `publisher approve`.

**Cost.** A new network that first starts over a day after `init`, with a token already in its file, needs that one command. The guide's set-up starts with an empty file, and is not affected. Release 0.5.0 refuses a `secrets.toml` with the new line, so delete it to use that release.

**What is left.** On the first day, or with secrets that have no date, a restore and a first start have the same files and about the same clock. No intake can tell them apart, and the only cure is to hold every first start.
An earlier draft held every start whose secrets had no date. That would have stopped set-ups that write their own secrets.

**Tests.** `a_file_that_was_never_pulled_is_held_on_new_machines_once_the_keys_are_a_day_old`, `a_new_network_whose_keys_are_a_day_old_waits_for_nothing_but_its_approval`, and an expected failure for the first day.
