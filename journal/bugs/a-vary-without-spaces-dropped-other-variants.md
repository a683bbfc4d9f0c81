# A purge of one variant dropped the others if `Vary` had no spaces

**Found by** a model tester of caches.

**Seen.** After a 304 had renewed the English copy in Varnish, its next purge dropped the German one.

**Cause.** A renewal spells the list anew, and lists were compared as bytes.

**Fix.** They are compared as sets of names.

**Cost.** None.

**Test.** `test_a_purge_of_a_renewed_variant_spares_the_others_however_vary_is_spelled`.
