# A stranger's reading of the code

A model reader that had seen nothing of Larkspur explained the life of a purge from the `.rs` files in `crates/*/src`
alone. The first three sections were saved before it read any Markdown, and are unchanged since.

## The account

**The request.** A publisher posts to `/v1/purges` at any *intake*. `Service::purge` runs once the token is checked. It
charges the rate limit, expands each URL or tag into all that it may mean, and hashes those to 8-byte fingerprints.

**Saved and acknowledged.** There is no leader. Each intake seals waiting purges into a *frame*, at the next position of
its own *stream*, with the hash of the frame before. Every intake writes every stream to its log, and reports what it has
synced. Once a majority has synced the frame, the publisher gets an ID: the position, and a MAC.

**Reaching every server.** The frame is pushed before it is saved, since an early purge is harmless. Beside each cache
runs an *edge*. A few edges in each city, the *feeders*, take frames from other cities and pass them down a tree. An edge
has a second parent where there is room. Erasure-coded sums rebuild most lost datagrams. A gap that remains shows in a
later frame or in gossip, and is pulled. Purges commute, so none waits behind a gap. A relay may lie, so a frame is
applied at once but counts as *proven* only when hashes lead back to it from one that an intake has vouched for.

**Not serving the old copy.** Applying a purge deletes nothing. It records a date against the fingerprint in the *gate*.
The cache keeps a stamp with each copy, holding its keys and when its fetch began, and asks the gate before each hit. A
purge dated at or after that start means refetch, or revalidate if it was soft. This also catches a fetch that was in
flight. A cache in another process reads the gate through shared memory.

None of the delivery is trusted. An edge serves unchecked only on a *lease* of 7.13 s, dated by when it asked, on its own
clock. The grant demands positions that cover all that was acknowledged before then, which the intake knows because a
majority has answered it since. The edge adopts the lease only when it has proven that much. So no read that starts 10 s
after an acknowledgement gets the old copy.

**Done.** Asks for leases carry each edge's progress, batched by *couriers*. An intake calls a purge *settled* when every
edge whose lease rests on its answers has applied it. The purge is *done* when a majority calls it settled, or when all
leases from before it have surely run out, after about 8.7 s. The receipt is held back further by a cache that skips the
gate, by a change of origin that is still spreading, or by the publisher's grace for stale copies. `connected` is weaker:
it speaks only for servers in touch.

**Cut off, and back.** The lease lapses, and the gate has every read revalidated at the origin. If that fails, the read is
refused, unless the publisher chose a grace. Receipts count the server as *barred*. After an hour a second lease ends, and
it may not ask origins either. On its return it pulls a short gap from peers, or fetches chunks of the intakes' logs as a
swarm. It keeps its copies, and serves them again once it meets a new lease's demand. If the logs no longer reach back
that far, or its history has forked, it empties the cache.

## The files needed

Read whole, or in large part:

- `protocol`: `lib.rs`, `edge/mod.rs`, `edge/position.rs`, `intake/receipts.rs`
- `intake`: `service.rs`, `done.rs`, `api/native.rs`
- `lease`: `own.rs`, `receipts.rs`
- `gate`: `gate.rs`, `rule.rs`
- `base`: `timing/lease.rs`

Single items came from `types/src/time.rs`, `protocol/src/intake/leases.rs`, `protocol/src/status.rs`,
`intake/src/machine.rs`, `delivery/src/multicast/role.rs` and `replication/src/quorum/mod.rs`. The rest came from the
opening comments of twelve crates and about forty modules. So the account of replication, the push and catch-up rests on
comments, not on their code. The tour in `protocol/src/lib.rs` gave the outline.

## Stumbles

1. The tour's last step names `Intake::receipt`, which the daemon never calls. It goes through `intake/src/done.rs` to
   `Intake::receipt_by`, and three more things hold `done` back there that the tour does not mention.
2. The tour does not say what a cut-off edge does with a read, nor what happens when it returns.
3. `Lease::offer` says "demand", `Confirmation` says "vouch", and the edge says "goal". The tour sends the reader to
   `Intake::confirm` for the demand, and its comment, "What this intake can confirm", does not say where the demand went.
4. The tour says that a lease lasts about 7 s, and `api/native.rs` that barring a server takes ten. `lease_term` is a
   formula with no worked value.
5. `Receipts::count` is the heart of `done`, and its two matches on `circle` have no comment.
6. `gate/src/gate.rs` and `replication/src/writer.rs` have no opening comment. Their main types do.

## Compared with the developers' manual

The reader then read `README.md`, `architecture.md`, `leases.md`, `gate.md` and `delivery.md` in `docs/developers/`. It
found nothing wrong in them. Its own account had these faults.

| The account | The manual |
|---|---|
| After an hour a cut-off server may not ask origins | **Wrong** for other caches. Only the built-in edge stops asking. Others need that lease only to serve stale |
| "A few" feeders, and a second parent "where there is room" | Two feeders and two ways, as a rule. The second is given up only on a full link |
| An edge runs "beside each cache" | The built-in edge is a cache too |
| Left out | The direct push, the second clock that times each wait, and sweeps |

## Mended

All six stumbles were mended in comments. The tour now ends with what else holds a receipt back, and with the cut-off
edge's return.
