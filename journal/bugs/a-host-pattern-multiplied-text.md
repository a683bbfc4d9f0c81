# A pattern of hosts multiplied a request's text for free

**Found** by a model tester of limits. 2,000 connections that sent a 16 KB `PURGE` for 64 hosts took an intake from 47 MiB to 2.6
GB, and none got 429.

**Cause.** The rate counted keys and the bytes of the body. These keys came in the head, so a megabyte of them cost 65.

**Fix.** The keys' text counts as a body does, by whichever is longer.

**Cost.** None for keys under 512 bytes.

**Test.** `keys_that_come_in_no_body_count_by_their_length_too` in `crates/intake`.
