# In nginx, a fragment that was stored alone does not stand in for a soft-purged page's reader

**Found by** the first form of the test for quick DNS failures.

**Seen.** A fragment is read by its own URL, and then in a page. Both are soft-purged, and the origin gives 503. The page stands in, but with the error in place of the fragment. Release 0.5.0 does the same.

**Still open**, with no test. The cause was not traced. A fragment that was first read in its page does stand in.
