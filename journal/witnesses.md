# Witnesses: a record is on a second disk before its purge is acknowledged

**The problem.** [The history](history.md) was copied after the reply, so an intake's lost disk took its last moments with it, and a crash alone took up to half a second.
A feed of purges cannot rest on that. [The first attempt](bugs/last-records-are-lost-with-a-disk.md) made the reply wait for the keeper's copy. It tripled acknowledgement times, and one paused keeper held them for 10.9 s.

## Options

| Option | Verdict |
|---|---|
| Wait for the keeper | The failed attempt: a record had no ID until it was saved, and the keeper is one intake, wherever it is |
| The text in the log | Six copies in place of two, and a new kind of frame that servers must not get. On paper |
| Push the history's own rows, and drop the keepers | One mechanism, but rows are numbered without holes, are filed again, and wait for SQLite. Refills and hand-overs rest on all that. On paper |
| The calls' transport | A reader fetches, which adds a round trip, on a thread of low priority. On paper |
| **Push each record to two witnesses as it gets its place** | Chosen. A witness holds records, in any order, only until the usual copy exists |

A request's ID is known when it enters a frame, so its record leaves with the frame. The nearest intake is no further than a majority, so no round trip is added.
A witness appends to a spool. The source releases batches once its file and another hold them. If the source falls silent, restarts or loses records, the witnesses adopt the rest as rows of their own, which their keepers then copy.

## What it took

- **A witness's record may be of a purge that was never saved.** Listing its ID would give a receipt that says `done` of a lost purge. So a witness adopts a record only once a majority has its frame and no later frame has covered it.
- **Or of one that got 503.** A refusal now keeps the request's place in its record, and wins over a witness's record of that place. If only the witness's is left, a saved purge is listed as acknowledged. Nothing can tell whether its reply was sent.
- **A keeper's cursor can pass tails whose filed rows it lacks.** So a batch is released a round later than its rows seem copied.
- **Loss.** At 10%, a batch of 20 datagrams arrives whole one time in eight. A Reed-Solomon code covers three standard deviations, answers go twice, and a retry adds another witness.
- **Huge requests** were saved part after part, and only the last had the record. All parts now enter the protocol together.
- **No history can be written anywhere else.** If every other voter in touch says that its spool fails, purges go on without a witness, as they did when the history failed. Silence never counts as that.

## A second loss, soon after the first

A model tester cut off one of three intakes, wiped the source, waited for its status to exit 0, and wiped the only witness. Records were lost in 9 of 20 runs.
The status counted only the rows of the streams that its own intake keeps.

Adopting before each answer to a survey would not do. Adopted rows are in the witness's stream, which the source need not keep, and a survey must not wait for a disk.
So each intake's holdings name the series in its spool. A started intake waits until nobody has an earlier series of its own, and then until the rows that each other
intake had of its own stream are at some second intake. The script then lost nothing in 8 runs, against 1 and 246 records in 2 of 8 beside them without the change.

The cost is that a restarted intake says `history_refilling` while any keeper is behind, or for 10 s until a stand-in takes over from one that has failed.
It does not wait for an intake that is out of reach, or for the spool of one that cannot write. Nor does it see records that a live source has yet to make rows of, which takes about a second.

## Wrong guesses

- **That a library's code would do.** `reed-solomon-simd` took about 0.4 ms for each batch that lacked a piece, however small, which was 36 to 47% of a core at each witness. The push's own field now does it, and that thread takes 11 to 22%, syncs included.
- **That each retry should go to two new witnesses.** On a simulated thin link that wasted the pieces that had arrived, and 91 of 182 large records got through. Keeping the first witness, with a gentler pace, gave 97 of 140. Sliding on by one witness failed the test with two silent ones.
- **That a timeout means congestion.** A starved machine times batches out too. The pace now stays above what was just delivered. That was not measured by itself.

## What it costs

Real processes on eight cores of a machine that was busy with builds, so every run warned that the machine was the limit. Three intakes, in Tokyo, Frankfurt and Washington, with 10% loss and
500,000 purges a second through Tokyo, for 8 s. The floor is 145 ms, and the nearest witness is as far as the majority, which is the worst case. Times are p50 / p95 of the acknowledgement, in ms, in turn.

| | 23fc18e8 | With witnesses |
|---|---|---|
| With the library | 155 / 171, 155 / 166, 156 / 175 | 174 / 223, 205 / 292, 334 / 1,306, and 5% refused in the last |
| With the push's field | 156 / 175, 157 / 190, 156 / 170 | 167 / 264, 172 / 566, 178 / 303, and none refused. A check failed in the last two |
| The same, with one server in place of three | 155 / 188 | 163 / 236 |
| Seven intakes, 40,000 a second | 154 / 169, 156 / 167, 155 / 226 | 163 / 223, 164 / 190 |

The busiest sender went from about 305 to 380 Mbit/s at 500,000 a second, and from 50 to 65 at 40,000.

The sustained rate was measured only at a load average of 400, with `benchmarks/intake/run.py --cases million --intakes 3 --seconds 4`. It went from 409, 555 and 590 thousand a second to
411, 385 and 468 thousand, and the intake's processor time from 1.6 to 1.8 µs a purge to 2.2 to 2.7. The later build had the release's other changes too.

**So the goal of no slower acknowledgements is missed:** the median is 8 to 21 ms later where the nearest intake is also the majority, and the tail is worse on a starved machine. No round trip is added.
One likely cause is untried. Pieces go as patient datagrams, which wait for the receiver's beat, and frames do not.

## For a feed

Every acknowledged record is in its intake's rows, or in a witness's spool and then its rows, under its own stream and position. A refusal that may have taken effect has its position too. Still to do:

- A keeper fetches about 40,000 URLs a second across an ocean. Beyond that the spool fills, and witnesses adopt records that were never lost, which doubles their copies. A feed at 100,000 must read from the source, or that fetch must get faster.
- After a crash, searches still warn that records may be missing. To drop that, every witness must say how far it has adopted.
- A purge that was saved but never acknowledged has no record if its intake dies before any witness has the batch.
