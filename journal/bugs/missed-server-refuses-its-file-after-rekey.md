# A missed server refuses its file after a rekey

**Found by** a model tester of the operator's procedures, in 2 of 2 runs.

**How it showed.** A server was left out of all three steps of a rolling rekey, and then given its file. It stayed unconfirmed and asked for a restart, which costs an edge with no disk its cache.

**Cause.** A file that is made after the third step has no `former` keys, and a reload demanded that old and new keys overlap.

**Fix.** A server that has had no confirmation for 10 s takes such a file. A confirmed one still refuses it, so a wrong file cannot put a working server out of service. The fingerprint key must match, as before.

**Another way.** The file could name the key that it succeeds. That would change the format of the secrets, which nodes of 0.5.0 read too.

**Cost.** A server that was given an outdated file, and whose `NOT RELOADED` was ignored, takes it in its next outage. It then needs the right file.

**Tests.** `an_edge_that_every_step_has_missed_needs_only_its_file` and `a_confirmed_edge_refuses_a_file_of_another_intake_key`.
