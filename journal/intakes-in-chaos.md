# What chaos showed of the intakes

Partly replaced by [Late purges: clocks choose, and never decide](two-dates.md): the mends to dating. Those to grantors gave way to [Leases from edge to intake](leases-from-end-to-end.md).

**Problem.** Of the seeds 700000..705000 at b68847e, 13 missed `accepts`, 19 `receipt-time`, 14 `in-force` and 11 `not-hiding`. I listed the faults beside each miss, and replayed about a dozen with `--watch`.
Each mend has a scripted or unit test, except the needless bid, which only seeds show. All figures are simulated.

## Dates that were too early

Seed 400 dated a purge 793 ms early. An intake froze for 1.6 s, and an edge saw its offset rise and was then cut off. At the heal, a fast relay's age for the same reading happened to agree with the offset from before the freeze.
The edge took the rise for a wait in its own queue, and undid it.

A reading can have waited only for as long as the node heard nothing. So a rise is now undone only if it followed a silence of that length. During an intake's freeze, digests go on coming.

Seed 1416 left stale copies for good, and I first took it for the same fault. A trace of each new epoch's clock showed a jump of 19 s. A process had written new marks and failed before its checkpoint,
which held their wall time, so its successor counted the outage twice. The time now follows the marks in the same commit.

That jump hid an earlier loss of 783 ms. By my reading, a lone intake had started its clock from the word of a city behind a delay of 378 ms each way. That is left: such a restart is one error of the stream's clock,
and harms only together with an opposite one in the same gap. Always believing the disk would give back, after a rollback, what a frozen clock had lost.

Seed 606688 is not mended. The edge's clock gained before the gap, and a relay's gained while the intake was down. The edge sees only their difference, and that relay had no peer to compare its clock with.
It takes two erring clocks, so the guarantees leave it out.

## Mended

| Check | Seeds | Cause | Mend |
|---|---|---|---|
| `not-hiding` | 702757, 701067 | A head changed grantor every 50 ms, as intakes hovered at the age at which they lag. Each return to the first released the others, which voids the grants on their way. It had none for 8 s. | It releases only once the chosen grantor has answered. |
| `not-hiding` | 703780 | The link between two intakes was cut, and the overlay takes a second to give up on one. | Messages to an intake that is 150 ms overdue go through a random other city too. |
| `accepts`, `in-force` | 701397, 702057, 701696 | The first report after a heal shows a round trip as long as the split. If the request for the table was lost, it was repeated after 1.3 s. | The newest report sets the timeout. That also removed a constant. |
| `in-force` | 700037, 700548 and most others | A leader that had finished a rival's change bid again before its own. | It does not: three round trips, in place of four. |
| `receipt-time` | 266 | A wait needs a second clock, and began again when its only witness died. | Two peers can witness it in turn. |
| `receipt-time` | 700507, 704523 and others | A change of terms was not yet done when the intakes restarted, so its 10 s began again. | Heads' clocks ran on meanwhile. A version that two nodes have had for a whole lease is done. |
| `receipt-time` | 74, 102, 245, 701623 | Under the default bound the wait was 9.6 s. That left too little for a far witness, and nothing for a slewed clock. | The default lease follows the same formula as the others: 7.13 s, from 7.85. An edge rides out 0.7 s less of an outage. |
| `no-over-purge` | 700816 | Old readings share one interval, with the greatest of their offsets. One was from a pause of 18 s, so refused frames that turned up a minute later were dated that late. | Intervals stay apart where the offset fell. |
| `fast` | 700564, 700577 | After a short split, requests were held for a round trip. | They are pushed once a majority is heard, which takes half of that. |

Of the sweep's failing seeds, these still missed at a4832cb. Other changes had landed too, some to the checks, and a seed that passes may only have moved. No new sweep of 5,000 was run.

| Check | At b68847e | The same seeds, after |
|---|---|---|
| `accepts` | 13 | 6 |
| `receipt-time` | 19 | 7 |
| `in-force` | 14 | 4 |
| `not-hiding` | 11 | 4 |

The fresh seeds 710000..710400 were safe on that build. One each missed `accepts`, `accepts-in-split` and `in-force`, none `receipt-time`, and 11 `fast`.
710310 missed `not-hiding` and `catch-up`: edges refetched long after the faults, which is not explained.

## Wrong guesses

- I first sent the detour through the stream's other parents. They are near, and in 703780 were behind the same cut.
- With only reports on the detour, 700664 got worse: the intake heard of each version and could fetch none.
- Pushing at the first report left requests unanswered for 2 s when the heal was only one way (703974). Without a majority they are now refused after 500 ms.
- I meant to push every request at once, since an early purge is harmless. But votes are prefixes, so the refused frames of a split would have to be copied before anything was acknowledged.
  And after an outage longer than a lease, the intake cannot know that the token is good until a majority has answered.

## A lone intake whose clock races

Replaced by [No wait ends on an intake's own clock](no-clock-of-its-own.md).

It trusts its own clock when it hears no head. Between two answers, a clock that is fast enough looks the same as heads that have died, and a machine has no second clock that fails apart from the first.
So either it trusts the clock, or a network whose edges are all down never ends a receipt. It still trusts it, but not if its heads had seen it race when they last answered.

An edge that had given only one reading used to count as having seen no race. Just after a restart such edges outvoted the one that had, and a receipt came 3.5 s early (950396). They now have no vote.
Left: a clock that races from the very moment of a restart still ends a receipt early, in one run of three at 31 times the true rate and four of four at 61. The wait is then over in 0.3 s or less, probably before any edge has given two readings.

## Left

| Check | Seeds | What happens |
|---|---|---|
| `accepts` | 700096, 700816, 701197, 702987 | Under 90% loss an intake goes on taking purges that it cannot save. At the heal, up to 17 s of them must be copied before the next is acknowledged. |
| `accepts` | 700767 | The drawer of an era was stopped before it had opened it. All intakes were then present, and still waited 20 s to draw the next. |
| `not-hiding` | 701057, 703109 | Under a bound of 2 s, the grantor and the spare fail together, or there is no spare. |
| `in-force` | 704865, 704873 | Several changes at once between two far intakes. |
| `receipt-time` | 704217, 703600 | Every intake restarts during a change of terms, and the network has one head. |
| `receipt-time` | 700108, 702036, 702657, 703939, 703974 | Not replayed. |
