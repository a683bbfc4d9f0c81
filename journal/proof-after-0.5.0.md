# Proof of the fixes after 0.5.0

These runs used 3f40ad8a, after which only tests and documents changed. They shared one 32-core machine with other work.

| Run | Result |
|---|---|
| The model testers' 134 scripts, other than those of time | 132 were right. One cannot set itself up without `publisher approve` and `node give-up --unlisted`, and nor can its control. One counts an unconfirmed server's whole fetches. The other 133 controls passed. |
| The script of a burst with jitter | It was right twice, and showed the bug once, at a load of 31. |
| The script of heavy loss | It was right in the one run that was left to finish. |
| A record of 254,000 reads under 192 faults | No old page, lost purge or working revoked token. All 48 doctored records were caught. The check failed, as below. |
| An upgrade from 0.5.0, one node at a time under load | It held, with built-in edges, nginx and Varnish. |
| A start on the folders of all five releases | No violation, and none of 1,135 purges was lost. The checker fails such a run alone, since it stages no split. |
| `scripts/demo` on a clean clone | It passed. |
| 800 fresh seeds of `chaos`, of the 5,000 that were wanted | One failed a safety check. `fast` failed in 74, and `accepts` and `receipt-time` in two each. None is traced. |

## What failed

**Seed 9500589 fails `audit`.** A server dropped bodies only up to a time that was 14 hours earlier than the clocks explain. That could let a hard purge act as a soft one.
No check of reads failed in that seed. It also fails at e370e596. It was found too late to trace, and has no test.

**The record** shows that nginx loses variants at its own restart. Also, 362 reads got 503 because an edge had too many requests in progress.
Hundreds of reads had piled up at those moments, after a stall or a pause, and some edges had 64 MiB. Three short runs on this build, and three on e370e596, had no such refusal.

## Not run

The ignored tests, and an edge under a hard cap of memory.
