# A machine that woke from a freeze trusted its old lease

**Found by** a model review of the promises, which held them against the stated limits.

**How it showed.** A hypervisor stops a guest together with its clocks. If it wakes cut off, an edge serves old copies and an intake takes a revoked token, for up to 7.13 s.

**Cause.** A lease is timed by the node's own clock. Edges looked for two signs of a freeze, neither of which a plain pause gives. Intakes looked for none.

| Clock | Does it move in a pause? | Verdict |
|---|---|---|
| `CLOCK_BOOTTIME` | It counts a sleep that the guest's kernel knows of, and no other | Already part of the node's clock |
| The wall clock | Only once a guest agent or a time daemon steps it | Already a sign on edges, and now on intakes |
| The real-time clock | Where it follows the host's time, as libvirt's `track='wall'` has it | **Now a sign.** It shows whole seconds, which finds at once any freeze of 1.5 s or more |
| The host's clock through `/dev/ptp0` | Yes | Not built. It needs a module and a right that a node lacks |

**Fix.** An intake takes no token between a sign and its next confirmation. A thread in each daemon reads the real-time clock ten times a second, and a leap is one more sign.
A sign only ever ends a lease, so a false one gives no wrong answer.

**Cost.** That thread, where there is such a clock. After a forward step of its wall clock, an intake holds requests for a round trip to a majority, and refuses one that it is just admitting.

**Tests.** `no_token_is_taken_between_a_sign_of_a_freeze_and_the_next_confirmation` in `crates/intake`, and the units of `crates/clock`.
The real-time clock was tested only against a file in the kernel's format. No machine here has the device, and no virtual machine was paused.

## What no fix can reach

Take two runs in which an edge is cut off just after a grant, and a read comes 1 s later by all of its clocks. In one, that is 1 s. In the other the machine stood still for a minute, with every clock that it can read,
and a purge was acknowledged meanwhile. The edge's memory and inputs are the same in both, so it does the same in both. The second run forbids a hit. So it could never give one without first asking another machine, and that
is no cache. An intake would likewise have to ask a majority before each push, which costs more than the 150 ms allow.

`an_edge_that_wakes_cut_off_serves_old_copies` (a former expected failure) is that second run. With a real-time clock, what is left is the time until its next read.

**Since then.** The test is now `an_edge_that_wakes_with_no_sign_serves_old_copies_…`, which bounds the harm.
