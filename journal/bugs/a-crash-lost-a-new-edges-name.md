# A crash of the intakes lost a new edge's name

**Found** by a model tester of the core. An edge was confirmed, all intakes were killed within a second, and the edge was cut off. A later change of origin was `done` while it served the former origin's page.

**Cause.** An edge asks its origins from its first confirmation. The register heard of it at the next count, up to 0.5 s later, and was written up to 1 s after that.

**Fix.** In part. An intake counts at once when it hears a new process, and writes the register after each count. So the write begins with the edge's first ask.

**Cost.** While a fleet starts, an intake counts and writes up to 20 times a second.

**What is left.** No grant waits for that write. So the name is still lost if every intake that heard it crashes before its disk has taken it, and the edge is cut off before they return.

| Way | Outcome |
|---|---|
| The edge asks no origin without a lease until it has been confirmed for 3 s | Built, and it passed the tester's script. But an edge that started just before a split answered 503 throughout, though the intakes had its name. Two tests of ordinary faults failed so, and it was undone |
| Grant no lease until the name is on disk | Not built. A hung disk under the history would keep new edges out |

**Tests.** `each_process_of_an_edge_is_one_arrival`, and `intakes_that_crash_before_they_have_written_an_edges_name_do_not_wait_for_it` (a former expected failure). No test times the write, as none could on a loaded machine.

**Since then.** That expected failure went with the design that it tested: see [origin leases](../origin-leases.md).
