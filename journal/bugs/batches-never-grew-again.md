# The client's batches never grew again

**Found** by a model's reading of the code.

**How it showed.** After one long request had broken off, the client sent batches of a quarter of its length for as long as it ran.

**Cause.** A broken request is taken for a sign of a thin link, though an intake that dies breaks one too. Nothing raised the size again.

**Fix.** A batch of over half the limit that is saved within 2 s sets the limit to twice its length.

**Cost.** Behind a proxy that breaks every request over some length, the client now keeps trying longer ones, and sends those again in parts.

**Test.** `batches_grow_again_after_a_request_has_broken_off`, in `crates/client`.
