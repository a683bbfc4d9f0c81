//! What an intake still owes for the frames in its log: repeats, and the purges that its removal has passed over.
//!
//! Invariant: the log keeps each frame for which something is owed, whatever its limits, until a majority has saved
//! that, or the log has a later copy.

use larkspur_base::Network;
use larkspur_frame::Frame;
use larkspur_types::position::Positions;
use larkspur_types::span::{Span, SpanSet};
use larkspur_types::{Purge, Time};
use larkspur_wire::{ChunkName, Context};

use crate::countdown::Horizon;
use crate::request::SaveResult;
use crate::{MAX_REQUEST_PURGES, Read, Refusal, Replication};

impl Replication {
    /// The memos follow the purges in one epoch, so their being saved and done speaks for the purges too.
    pub fn submit_twice(
        &mut self,
        ticket: u64,
        account: u64,
        purges: &[Purge],
        after_s: u16,
    ) -> Result<(), Refusal> {
        if !(1..=MAX_REQUEST_PURGES).contains(&purges.len()) {
            return Err(Refusal::BadSize);
        }
        let first = self.check_open().and(self.framer.as_mut().ok_or(Refusal::Recovering))?.append(purges);
        self.repeats.submit((ticket, account), first.branch, purges, after_s);
        Ok(())
    }

    pub fn tick_repeats(
        &mut self,
        now: Time,
        horizon: Horizon,
        done: &Positions,
        settle: &mut impl FnMut(u64, SaveResult),
    ) {
        // The frames that are lost with a majority of disks may have asked for repeats, which only a sweep stands in for.
        self.quorum.owes_sweep |= self.quorum.is_outdated() && self.guard.has_given_up();
        self.repeats.notice_expiring(self.writer.discarded());
        self.repeats.review(now, self.quorum.synced(), done);
        match self.check_open().and(self.framer.as_mut().ok_or(Refusal::Recovering)) {
            Ok(framer) => self.repeats.tick(now, framer, &self.quorum, horizon, &self.copier),
            Err(refusal) => self.repeats.refuse(refusal, settle),
        }
    }

    /// Queues a frame of any stream for the disk.
    pub fn save(&mut self, frame: Frame) {
        self.repeats.notice(&frame);
        let chunk = ChunkName { stream: frame.stream, position: frame.position };
        self.chunks[usize::from(frame.stream)].insert(chunk.whole());
        self.writer.add(frame);
    }

    /// Whether this intake has been removed, and may hold a purge that the present intakes lack.
    pub fn owes_handoff(&self) -> bool {
        self.listing.is_unlisted() && !self.has_failed() && !self.handoffs.is_over()
    }

    /// Returns what to read from the log.
    pub fn tick_handoffs(&mut self, now: Time, cx: &mut Context, network: &mut impl Network) -> Vec<Read> {
        let framer = self.check_open().ok().and(self.framer.as_mut());
        let mut reads = self.handoffs.inherit(now, framer, cx, network);
        match self.listing.is_unlisted() {
            true if self.copier.is_awaited() => {}
            true => {
                reads.extend(self.handoffs.bequeath(now, &self.chunks, self.quorum.synced(), cx, network))
            }
            false => self.handoffs.withdraw(),
        }
        reads
    }

    /// Returns whether the read was for repeats or a handoff.
    pub fn handle_read(&mut self, read: Read, frames: &[Frame]) -> bool {
        self.repeats.handle_read(read, frames)
            || self.handoffs.handle_read(read, frames, [self.quorum.synced(), self.writer.discarded()])
    }

    /// The chunks that may hold a request and could not be read, when it is time to ask peers for them.
    pub fn take_damaged(&mut self, now: Time) -> Vec<ChunkName> {
        self.repeats.recall.take_damaged(now, self.writer.discarded(), self.quorum.synced())
    }

    /// Damaged frames that no peer can supply may have asked for repeats, which only a sweep stands in for. Call it before
    /// the write that gives them up, so that the debt is saved with it.
    pub(crate) fn sweep_for_damage(&mut self) {
        let given_up = self.backfill.given_up();
        let is_lost = |(stream, hole): (u8, Span)| hole.after < given_up[usize::from(stream)];
        if self.repeats.recall.damage(self.writer.discarded()).any(is_lost) && !self.quorum.owes_sweep {
            (self.quorum.owes_sweep, self.repeats.has_lost_log) = (true, true);
            if self.is_recovered() {
                self.quorum.give_way(self.quorum.epoch());
            }
        }
    }

    /// The host may go by this for a while, so it spares nothing that has yet to come.
    pub fn spare_frames(&self, now: Time) -> Positions {
        let mut spare = self.copies.spare(now, self.index, self.quorum.voters());
        spare.lower_to(&self.repeats.unneeded());
        spare.lower_to(&self.chunks.iter().map(SpanSet::highest).collect());
        spare
    }
}
