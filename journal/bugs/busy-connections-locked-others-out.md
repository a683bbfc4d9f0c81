# One publisher's connections locked the others out of an intake

**Found by** a model tester of heavy loads.

**How it showed.** One publisher purged twice a second on more connections than the limit. Another's purges got no reply.

**Cause.** A full server closed only idle or stalled connections.

**Fix.** While no place is free, a connection ends with its next reply. So all clients take turns, and whoever has the most connections gives up the most. The rule is in the loop that every HTTP port shares, and needs no token or address.

**Cost.** While a port is full, clients must connect again.

**Test.** `busy_connections_take_turns_…` in `crates/intake/tests/daemon/admission.rs`.
