# The feed lost spellings, and widened a list that fitted

**Found by** a model tester of the feed.

**Seen.** A follower's cache kept `/wiki/A*`, and the last URL of a request that passed 1 MiB with it. A list of 620 KB from `larkspur purge` came as `"all": true`.

**Cause.** The decoded form escaped a last star again. A spelling that did not fit was dropped without a mark, and so was one that ended in its own sorted form. The command counted what it sent, but a record also holds spellings and aliases.

**Fix.** Only a query of `*` is a wildcard, so a star stays bare. Prefixes and `?*` come decoded too. A list that drops a spelling is abridged. The command sizes a batch by the record that the intake's own code makes of it.

Keeping spellings outside the limit was rejected. A record could grow fourfold, past what a witness or a call takes in time.

**Cost.** Long or escaped URLs go in more batches. A request that another client sends is still widened once its keys and spellings pass 1 MiB, and the manual now says so.

**Test.** `a_key_comes_as_it_was_spelt_and_decoded`, `a_request_is_widened_if_only_its_last_spelling_does_not_fit` and `a_batch_fits_its_record_with_each_spelling_and_alias`.
