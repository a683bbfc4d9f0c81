# A note from `vcl_recv` gave all readers one reader's header

**Found by** a model tester of caches.

**Seen.** A shield's `vcl_recv` set `Role` to a literal for some readers, and its `vcl_deliver` added a token by that. A child kept the token for everyone.

**Cause.** The shield took every literal that its VCL sets to say nothing of a reader, so that a note of a hit or miss would not stop children caching.

**Fix.** It now follows the branches of the subroutines that run before delivery. A header that the VCL fills, and that it sets or unsets under a test of the reader or after a `return` under one, tells readers apart.
If `vcl_deliver` reads such a header, no label has keys, since a missing note can mark the privileged reader too.

**A twin.** Statements in a file that is included inside a subroutine all counted as `vcl_backend_response`'s, so those in `vcl_deliver` were not read. They now count wherever there is an `include`.

**A wrong turn.** At first an `unset` for some readers counted even before the VCL had filled the header, so the usual note of a hit could stop children caching. A model tester of caches found that.
`test_a_child_keeps_a_reply_if_those_lines_are_for_browsers_only` now has such a VCL.

**Cost.** Children of such a shield keep nothing until those lines are put under `if (!larkspur.is_child())`. The shield still serves them from its copies.

**Tests.** `test_a_child_keeps_no_header_that_its_shield_adds_by_a_note_from_vcl_recv`, and those in `crates/tier/src/vcl/delivery.rs`.
