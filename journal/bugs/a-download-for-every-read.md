# Every read cost the origin a whole download

**Found** by a model tester of shields. Behind a built-in shield, Varnish and nginx kept no page that had no lifetime or was too
large for the shield. An unconfirmed edge fetched a large file anew for each reader.

**Cause.** Whatever the shield did not store it labelled as unknown. A copy was revalidated only once its body was whole, and each
new reply displaced it before then.

**Fix.** A reply that the shield only has no lifetime or no room for is labelled with its keys. A 304 renews a copy that is still
arriving, and shares its body. Waiting for the body first was written, and dropped since it holds readers for the whole download. A
chunked body that outgrows the shield is still not kept by its children.

**Cost.** None.

**Test.** In `crates/proxy`: `tiers::a_child_may_keep_what_its_shield_has_only_no_lifetime_or_room_for` and
`revalidation::a_copy_whose_body_is_still_arriving_is_revalidated`.
