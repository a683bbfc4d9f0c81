# One line that no node could read back stopped the network for good

**Found by** a model tester of the core.

**Seen.** An origin with a label of 800 Chinese letters was saved everywhere. No node could apply it, at any start.

**Cause.** The URL parser took the name, and then refused its own spelling of it. Nothing decoded a change before it was proposed.

**Fix.** An origin must parse back to itself. Every change is decoded and applied before it is proposed. A stored origin that cannot be read becomes `http://unreadable.invalid/`: a network that 0.3.0 had stopped in this way took purges again 3 s after its upgrade.

**Cost.** A change is applied once more before it is proposed.

**Test.** `each_mistake_is_named_with_its_line` and `a_stored_origin_that_cannot_be_read_costs_only_its_publisher`.
