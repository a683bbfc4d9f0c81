# A stopped cache holds up receipts of hard purges

**Open.** Found by a model tester who checked records of reads and purges, in 4 of 4 runs.

**Steps.**

1. Start three intakes, and a built-in edge and an nginx in one city. Give a publisher `serve_stale_s = 60`.
2. Hard purge one URL with `POST /v1/purges?wait=applied&timeout_s=30`. It gets 200.
3. Stop nginx and then its agent with SIGTERM. Both exit 0 within 2 s, and a second later `/v1/servers` no longer lists the server.
4. Purge again, and poll the receipt.

The purge gets 202, and is done after 67 s. Until then the receipt has `applied: 1, barred: 0, pending: 0, lagging: []`. The guarantees say that such a stop delays no receipt. Varnish and Traffic Server were not tried.

**Control.** If a built-in edge stops instead, the purge is done within 0.5 s (three runs).

**Likely cause.** `OriginLeases::hear_edge` in `crates/lease/src/origins/leases.rs` accepts a goodbye only with `asks_origins`. Agents never set that, since their caches may run on, and `GateWriter::retire` leaves the origin lease in the gate. So `Holders::applied` waits. An agent with no cache attending could clear that lease and say so in its goodbye.
