# Letter case decided Greek, Turkish and German tags

**Found** by a model tester of clients. A purge of `STRASSE` missed `straße`, `KADIN` missed `kadın`, and `ΝΕΟΣ.ΚΟΣΜΟΣ` missed `νεος.κοσμος`.

**Cause.** Tags were put in lower case, and several small letters have the same capital.

**Fix.** Pages and purges get one more reading: the small letters of the tag's capitals. To replace the old key would have cut
new purges off from stored copies, and logged purges off from new ones. A copy that 0.5.0 stored lacks the new reading,
so it is reached at least as before, and in every case once it is fetched again.

**Cost.** Such a tag takes two keys. `kadın` and `kadin` reach each other.

**Test.** `letter_case_makes_no_difference_in_any_script_and_the_keys_of_0_5_0_stay` in `crates/keys/tests/tags.rs` tries every cased letter.
