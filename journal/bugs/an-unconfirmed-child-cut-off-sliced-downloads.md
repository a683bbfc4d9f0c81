# An unconfirmed nginx cut off sliced downloads from its shield

**Found by** a model tester who checked a record of reads.

**Seen.** Every second download of an unchanged file with a strong `ETag` ended after its first slice.

**Cause.** A shield renews only a 200, so it trusted no validator of a 206, and told its child so. Nothing else shows an unconfirmed child that two slices are of one version.

**Fix.** A slice's label has the trust that its validators would have on the whole file.

**Cost.** None.

**Test.** `test_an_unconfirmed_child_joins_a_shields_slices_by_their_etag`.
