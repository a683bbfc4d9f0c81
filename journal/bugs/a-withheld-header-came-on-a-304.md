# A header that VCL withholds came on a shield's 304

**Found** by a model tester of caches. A page had one `ETag` for all, and a personal header for some, which VCL made uncacheable. The shield's copy took one reader's header.
Another child revalidated, and its reader got that header on the 304.

**Cause.** A child refuses a shield's copy that its config withholds. Varnish runs no hook between VCL's verdict on a 304 and the delivery, so there the child took the old object's verdict to stand.
That holds only if the headers are the same.

**Fix.** It is now made true. The label has a digest of the copy's headers, the stamp keeps it, and a Varnish child's demand repeats it. The shield answers 304 only to that digest.
Otherwise the copy comes whole, and is judged like any other. The origin gets no further request.

| Option | Why not |
|---|---|
| The child compares the 304 with its object | VCL has changed the object's headers, and the only way on from a mismatch is the origin |
| The shield's 304 has no headers | A soft purge would then leave old headers at children |
| Copies always come whole | An unconfirmed child would fetch the body for every read |

A copy with a tag that only the child's VCL adds keeps no digest, and so always comes whole. The comparison (seed 858117113) showed that a shield's 304 cannot answer for that tag, so the
renewed copy was dead and cost another fetch.

**Cost.** A body crosses between the tiers once more after a child's own fetch, after a shield restarts, and whenever the origin's 304 changes a header other than `Date`, `Expires` or `Age`, as a request's id does.

**Tests.** `test_headers_that_the_config_withholds_come_on_no_304_of_the_shield`, `test_a_shields_copy_comes_whole_only_if_its_headers_have_changed`, and the members' header in `compare.py`.

**What it still costs.** An unconfirmed child gets a body again from its shield, under the same `ETag`, if its own did not come from that copy or the headers have changed. That is once for each page, and the origin is not asked.
A digest of the child's own reply would spare only origins whose headers never differ. Refusing the 304 later, by a restart in `vcl_deliver`, would miss a background fetch whose VCL adds to `Vary`, and so risk a reader's header for the sake of a transfer.
Neither was built. The expected failure is `test_an_unconfirmed_child_keeps_a_body_that_is_the_same_as_its_shields`.
