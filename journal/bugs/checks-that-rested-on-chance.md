# Checks that rested on chance

`scripts/test` failed with `revoked-edge-has-no-hits UNTESTED 0 of 0`, although nothing had been served wrongly.

## A revoked edge that only refused

The check judged only replies of 200. An edge that has heard of its revocation answers 503, so the evidence came from one cut-off edge, for the few seconds
between the command's return and the heal. That edge refused too if an earlier phase had revoked it and given it new keys.

That refusal was a bug. Its cache had given up the origin lease, and the protocol, which did not know, waited up to a minute to renew it. New keys now make the lease due at once.

| Option | Verdict |
|---|---|
| Choose a victim that no phase has revoked | It hides the bug, and a slow command can still outlast the split. |
| **Judge every reply, and have the phase read each revoked edge** | Chosen. A refusal keeps the promise, and silence is no evidence. Ten runs examined at least 583 replies each. |

## A sweep that came by catch-up

One of about twenty later runs failed `no-over-purge`, by one read in 250,542. Each intake of a bare majority issues a sweep of its own. Sydney got the last by catch-up, about 0.9 s
after its issue, and checked again a copy that it had fetched meanwhile. Any late purge may do that.

The checker took the sweeps to be over at the edge's first hit once every node was ready. But that hit rested on a lease from before the outage. It now allows one
revalidation for each sweep, of a copy fetched before the first hit that needs a new lease. A dropped body is still wrong.

## A bare majority that nobody staged

Another run had 183 revalidations in the phase `mixed`. Its draws had rebooted three intakes while a fourth was cut off for 5 s. So two went on as part of a bare majority, and swept, as they should.
The checker knew only of the sweeps that a phase stages. In `mixed` it now allows one for each restart after which the faults may have left no majority of working peers.
Sparing the other four intakes' cities in that phase's splits would have been simpler, but would have removed its hardest case.

## Found by reading

| Race | Remedy |
|---|---|
| `larkspur fault` returned after 100 ms, while the supervisor might still be copying a disk | It waits for the supervisor. |
| A signal went to a process ID from a `cluster.json` that was not yet rewritten | The harness waits for live IDs. |
| Two tests read a bystander at an edge that load had left unconfirmed, which replaces the copy | They wait for `/readyz` first. |
| The throttle's statistical goals were judged on fresh seeds | The seeds are fixed. 31 fresh runs had passed. |

## Found by repeating

A test of the history failed once. It had to see a warning about a silent intake in the 3 s for which that was down, and a search waits 3 s for an answer. The intake now stays down until the warning is seen.

`larkspur intakes remove` was once refused for want of a majority, with all eight intakes running, at 10% loss and a load of 600 on 32 cores. A peer counts only if it was heard in the last second,
and in the same second an intake logged that too few disks saved in time. That has since been [fixed](a-removal-was-refused-for-one-silent-second.md).
