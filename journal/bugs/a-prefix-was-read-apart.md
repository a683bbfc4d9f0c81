# A prefix was read apart, and emptied a site

**Found** by a model tester, in the fix for [two URLs on one line](two-urls-read-as-one.md). `larkspur purge --prefix news.example/sites/news.example/` purged the whole host.

**Cause.** A key was cut where its host came again, and each part was sent too. A needless URL costs one page, but a needless prefix costs all below it.

**Fix.** No prefix is cut, nor a URL that ends in `*`. On the command line it is taken whole. In a list it may be two lines, so the list is refused.

**Cost.** A real prefix of this form cannot be in a list. The message says to give it with `--prefix`.

**Test.** `a_prefix_is_never_read_apart`.
