# Long reply heads stayed in every connection's memory

**Found** by a model tester of limits. One cached page with 300 KiB of headers took an edge with `memory_mib = 1024` to 1,727 MiB,
with 8,000 idle readers.

**Cause.** hyper copies a reply's head into a buffer that never shrinks, and nothing counted it.

**Fix.** A head of over 8 KiB is charged to its connection. When memory is not plentiful the connection ends with that reply, and
when there is none the reply is 503.

**Cost.** Each reply's header lengths are summed.

**Test.** `a_connection_keeps_the_memory_of_a_long_reply_head_only_while_there_is_plenty` in `crates/service`.
