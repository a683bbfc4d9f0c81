# A stolen edge can purge for a publisher that has a `purge_from`

**Found by** the model that wrote the page on security, as a limit.

**Seen.** With an edge's keys, a thief vouches for one of the publisher's addresses. It could also use up the publisher's rate that way, so that its real purges got 429.

**Cause.** A `PURGE` with no token has only its TCP address to show, and only the edge sees that. A false word and a true one are the same bytes at the intake.

**Fix.** In part. Purges on an edge's word have an account of their own, so those with a token or sent straight to an intake are not held up. A publisher that uses both ways gets its rate twice.

The rest is open. A second look, for each of the thief's three powers:

| Power | Can it be mended? |
|---|---|
| Purging for a publisher | Not while edges take `PURGE` by address. Let an honest edge get one from a listed address, or a thief make one up. The sender has no secret, so all that the edge passes on follows from the request and the edge's keys, and the thief has both. The intake gets the same bytes, must take the first, and so takes the second. Redirecting the sender to an intake would lose the purges of every client that follows no redirect. |
| Holding up every receipt | Not while `done` covers unguarded caches. Only an edge's agent can see that its cache skips the gate. The thief runs the same agent beside such a cache, and then the claim is even true. An intake that passed over it would pass over an honest one, and say `done` beside an old page. |
| Emptying every cache | Yes, but only with a new wire and log format, which was not built. An edge applies a frame before it is proven, since proof takes a confirmation's round trip and `fast` leaves no time for that. So the frame would have to carry a signature, which [was weighed](../true-frames.md) at 64 bytes and 12% of a core. |

A third look measured that signature, with the project's own Ed25519, as the best of 50 rounds on an AMD EPYC. Nothing more was built.

| | A frame of one purge | A full frame |
|---|---|---|
| To sign | 9 µs | 13 µs |
| To verify | 38 µs | 40 µs |
| Payload | From 28 bytes to 92 | 6% more |

A flood's 7,000 frames a second would take 28% of the protocol thread's core at every edge, where a feeder's takes under 9% in a burst. Each forgery would cost as much to refuse, so 26,000 a second would stop an edge's protocol.
Signing only anchors does not help, since a frame must be applied before the anchor that follows it. Nor can the signature be an appended field: relays of 0.3.0 drop those, and logs and chunks have no room for one.
Edges would have to take unsigned frames until the last such node and log had gone, and a thief would send those. So it needs a new version of the wire and the log, and is left open. The harm is needless fetches until the revocation, and never an old page.

**An attempt** within the present wire had each edge keep a frame until it was proven, and only then apply it. Simulated on 120 servers for 5 s, one seed:

| | p95 before, ms | With the wait | Servers that miss `fast` |
|---|---|---|---|
| `steady` | 121 | 266 | All, against none |
| `lossy` | 121 | 291 | All, against none |

So it was not kept. No other way is left within that wire. A frame's tag is under a key that only intakes have, and a thief has all that an edge could check it with. So until an intake's next word comes,
an edge cannot tell a made-up frame from a true one, and must apply both or neither.

**Then the default changed.** The first row's proof holds only while edges take `PURGE` by address, and most publishers with a `purge_from` send straight to an intake.
So an intake now takes an edge's word only for a publisher with `purge_at_edges`, which is off, also after an upgrade. Leaving it on for those would have kept every one of them open,
while the few that need it get a 403 that names it. Dropping the feature would have lost Magento's Fastly module and `fastly-purge`, which cannot send a token there.

**Test.** `they_are_refused_unless_the_publisher_has_chosen_to_trust_edges`, `they_do_not_use_up_the_rate_of_the_publishers_own` and `a_revoked_server_holds_up_no_receipt`. Expected to fail: 
`known_issue_a_stolen_server_can_hold_up_every_receipt` and `a_stolen_edge_can_empty_other_caches_with_false_purges` (a former expected failure).

Writing the last showed that the scripted impostors had been in another network ever since networks have identities, so some of their messages were dropped for that alone. They are now in the same one, and their tests still pass.

**Since then.** [Signed frames](../signed-frames.md) ended the false purges: `a_stolen_server_cannot_empty_other_caches_with_false_purges`.
