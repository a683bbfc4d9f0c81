# Commands, receipts and the live page said what was not so

**Found** by model testers of 0.5.1. No reader got an old page by any of these.

## `--serve-stale-s` returned too soon

A grace covers only the purges after a server's next confirmation, but the command waited only until the version was installed.
A soft purge sent at once got no grace in São Paulo. Three mends were weighed:

- Start the grace at the installation. An intake that lags could then call an earlier purge done while a server serves it stale.
- Have servers report a version only after that confirmation. Every receipt waits for its version, so all would be slower during changes.
- Wait one lease under the least bound, 1.6 s. A server goes by that bound until the confirmation, so it has then had one or is out of touch.

The last was chosen. The intake remembers when it began to wait, or a caller that polls with short timeouts would never succeed.

## The rest

| It said | Cause | Mend |
|---|---|---|
| `status`: "in force everywhere" | It showed the installed version, which ignores former origins and graces | It says what that number is |
| A receipt: addresses in `lagging`, none pending | Servers that had left the list were named as for operators, and not counted | Their last city, or nothing. They are pending |
| A receipt: nothing lags, after an intake died | Only servers were named | That intake's city lags |
| `node give-up` succeeded | It ends only origin leases, and `--unlisted` only those of the unlisted | It fails, and names `node revoke` or the listed servers |
| The page blamed disks for slow links | Any timeout did | An intake's confirmation is as old as a round trip to a majority, so that tells them apart, even with no purge sent |
| "Accepted without 6 of 7", and "1 server" beside three names | Intakes that refuse still save for others. Counts and names had different clocks | Its own sentence. The names are counted |
| "Tight bound missed", by an address | The symptom is held for 15 s, so that it does not flicker | It says so, and searches take an address |
| A filter for a healthy server found nothing | `/status` names only silent ones | The filter asks `/servers` |
| A starting edge: "Every read gets 503" | For up to 2 s it accepts no connection, so reads wait | It says that |

The first mend for slow links passed its test, but its screenshot said "accepted here, but 7 of 7 refuse". That state now has a check too.

**Left.** An intake that has restarted with no list of servers knows only an awaited edge's address, so its receipt counts that edge but names no city.
