# Purges after reboots

**Problem.** One of five intakes is off. Two more shut down cleanly and are back in 5 s, and every purge gets 503 until an operator runs `intakes give-up`.
The two and the absent one are a majority, and may have saved a revocation. Two leads were modelled in `lab/model/tests/reboots/`. **Neither was built.**

## The two histories

A and B run throughout, and E is silent. C and D stop cleanly, and A and B hear their goodbyes.

| | A plain reboot | A rollback |
|---|---|---|
| Then | C and D reboot | Their disks are snapshotted. They start again on the same boot, cut off from A and B. Their records prove them, and with E they confirm a revocation |
| Last | They start on their disks. E is off | They reboot on the snapshots. E is off |

A, B, C and D hold the same bytes and get the same messages in both. Only E, and servers that were cut off with it, know better. To take tokens after the first is to take a revoked one after the second.
So any fix must forbid a step of the second history, which today is a restart that works.

## A peer vouches for a clean stop

The stopping intake names a *voucher* on its disk, which vouches only if it has seen no claim since. As stated it revives a token among three, in six steps: stop, snapshot, start beside the other peer, revoke, roll back, be vouched for.

| Further rule | Without it, the forgotten life was verified by |
|---|---|
| Verified peers that make a majority with it have seen no claim either | Three peers other than the voucher |
| Only the first start after the stop counts | Anyone. A start that crashes takes the snapshot's next claim past theirs |
| A restart on the same boot needs the voucher too | Its record and two other peers |
| That voucher is verified, and not just proven | A voucher that is then rolled back too |

With all four it is safe: 506,572 states among three with five faults, and 9,968,755 among five with four faults and two bad disks. The faults are stops, crashes, replaced machines and rollbacks.
An intake whose memory goes back with its disk breaks it, and today's rule too. Changes of voters were not modelled.

| With one of five missing | Today | With safe vouching |
|---|---|---|
| Two reboot cleanly | Wait | Resume |
| Two lose power, or name each other | Wait | Wait |
| The rest restart together, as for an upgrade, and the vouchers lead to the missing one or to each other | Resume | **Wait** |

So it gains one event and loses another, and it does nothing for the power cut in which four of seven came back. It also needs a new record on disk, and a kind of proof that verifies the table
and yet spares no sweep, since an unverified life votes on purges. That is not small.
Letting a voucher count once its own voucher has seen its claim might win the restart back, for a fifth rule and a bit in each report. It was not modelled.

I first thought that the voucher's single use was the whole proof. It shows only that the voucher has vouched for no other life, and an intake has three other ways to be verified.

## Servers sync each change

The table names *keepers*, a quorum of which syncs each change before it is confirmed. Rebooted intakes ask a quorum of the keepers in their own table. The search has six servers, and three changes that may each replace a keeper.

| Quorum | Faulty keepers at a time | A token stays revoked | It can be revoked |
|---|---|---|---|
| 2 of 3 | One has left | Yes | Yes |
| 2 of 3 | Two have left | Yes | **No**, and nor can they be replaced |
| 2 of 3 | One is rolled back, or stolen | **No** | Yes |
| 3 of 4 | One is stolen | **No** | Yes |
| 4 of 4 | One is stolen | Yes | **No** |

Three of four should bear one liar. But an old table still names the keepers that were replaced, and has not revoked their keys, so thefts add up over the table's whole life.
This lead covers power cuts. Its price is that revocations, which need only intakes today, would rest on the machines that come, go and get stolen, and that a thief could block its own.
