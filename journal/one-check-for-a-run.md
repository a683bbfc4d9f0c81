# One check for a run

**Problem.** A server checked each datagram's signature as it read it. A full frame fills a datagram, so a burst cost one check for each 128 purges, and a server that had fallen behind paid as much for each as one that was idle.
Checks were 37 to 40% of a leaf's protocol thread.

## The design

A frame that nothing names goes into the quarantine, and its signature into a list beside it. At the end of the turn, before anything is sent, the list is sorted and read newest first.
A signature is checked only if its frame is still in quarantine. A true one lets out that frame and all that its links lead back to. The rest of the list is dropped unread.

Two kinds are checked at once, as before, since peers need them: that of a chunk's last frame, and that of a frame which only a vouch names. A frame that a held frame names needs no check at all.

## Why a stolen server gains nothing

The thief has the packet key and every true frame and signature, and can send anything in any order.

| It wants to | Why it cannot |
|---|---|
| Have a false purge applied or passed on | The rule for leaving the quarantine is unchanged: a checked signature, a vouch, or a link from an accepted frame. Only the time of the check has moved, so the model in `lab/model/src/signatures.rs`, in which evidence may come at any later step, still describes it |
| Have a true purge missed | A frame in quarantine is not held, so it is in no digest, mark or lease, and is fetched again if it is dropped |
| Hide a true run behind a false newer frame | A failed check removes only that signature. The next newest is tried, in the same turn |
| Hide a true signature behind a false one on the same frame | Each different signature is kept until the end of the turn, also for a frame that is there already |
| Push a true run out before its check | A full quarantine has its signatures checked before it drops anything. Old frames expire only after the turn's checks |
| Make a server check more than before | Each signature that comes is checked once at most, as before, and none outlives its turn. Equal ones in a turn are checked once |
| Have honest servers spread false signatures | Only a checked signature is kept or passed on. The frames before it go on with none |
| Keep an honest relay from proving what it holds | Every frame that it accepts is followed, among those that it holds, by one whose signature it has checked, unless a vouch named it. Repairs go newest first, so an asker either holds the next frame or gets it first |

An intake still goes by the tag, and passes on whatever signature came with another intake's frame. That is as before.

## What it costs

A relay that has read several datagrams of a stream in one turn passes them on with one signature. If its child loses one of them, the frames before the hole wait for a sum, the other way or a pull, where each used to stand alone.

## Options

| Option | Verdict |
|---|---|
| Pass on the unchecked signatures too, so that each datagram stands alone | No. A thief could then have a whole tree of honest servers keep, spread and check its false ones |
| Hold a stream's check for its spacing, at the receiver | Not built. The sender holds each stream for its spacing instead, which saves the signature's bytes as well |
| A link that covers a hash of the purges, so that a short proof can go with each datagram | Not built. Logs store the links |
