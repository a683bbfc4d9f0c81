# Idle connections to an intake kept their largest replies

**Found** by a model tester of limits. 1,500 connections that had each looked up one large purge held 1.9 GB.

**Cause.** The wrapper that times requests did not pass vectored writes on, so hyper copied each reply into a buffer that never
shrinks. Nothing counted a reply that was still unread either.

**Fix.** The wrapper passes them on. A search's reply of over 8 KiB takes of its publisher's memory for bodies until it has been
sent.

**Cost.** A publisher that leaves 128 MiB of replies unread gets 429 for large requests.

**Test.** `a_replys_head_and_body_go_out_together_without_a_copy` and
`replies_that_nobody_reads_use_up_only_their_own_publishers_memory` in `crates/intake`.
