# An expired copy uncovered an older variant in Varnish

**Found by** a model tester of the guarantees' assumptions. A copy with no `Vary` hid an older variant, was purged by a tag that only it had, and expired unread. Readers went back to the variant.

**Cause.** Hidden variants went only [when a lookup met the copy that hid them](a-purge-uncovered-an-older-copy.md).

**Fix.** When a fetch ends, Varnish drops each older object whose readers all match the new one. No request could reach those, so variants cannot push each other out.
The built-in edge had a twin, when a reply that it may not store removed the newer copy. It now does the same.

**Cost.** One walk of a page's objects for each fetch.

**Afterwards.** A variant that was hidden only in part stayed for its other readers, and came back in the same way. Both caches now drop each older variant that shares any reader with a new one.
That is less code. An origin that varies one page by two unrelated sets of headers now has those copies push each other out.

**What is left.** nginx was not changed. By reading, its variants come back only if the main copy is evicted and the origin returns to the same `Vary`.

**Test.** `test_a_variant_that_was_hidden_does_not_outlive_the_copy_that_hid_it`, and the same in `crates/proxy`.
