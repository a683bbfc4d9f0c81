//! Packs publishers' purges into the frames of an intake's own stream, and acknowledges them.
//!
//! To *seal* a frame is to give it the next position, the hash of the frame before, and the intakes' MAC.
//!
//! Invariants:
//!
//! 1. Frames have consecutive positions within one epoch, so no position is used twice and any gap shows.
//! 2. Requests wait in the order of their positions, and one is acknowledged only once a majority has saved that far.

use std::collections::VecDeque;
use std::time::Duration;

use larkspur_base::timing::{INTAKE_DOWN_AFTER, SAVE_TIMEOUT, STALLED_FRAME_SPACING};
use larkspur_credentials::MacKey;
use larkspur_frame::trailer::{HashedFrame, Link};
use larkspur_frame::{Frame, MAX_FRAME_PURGES, Payload};
use larkspur_streams::Stream;
use larkspur_types::position::Position;
use larkspur_types::{Purge, Time};
use larkspur_wire::{Branch, ClockReading, Context};

use crate::request::{PurgeId, Refusal, SaveResult};

/// About a second of the fastest load.
pub(super) const MAX_UNSAVED_PURGES: usize = 1 << 20;

struct Unsaved {
    ticket: u64,
    id: PurgeId,
    purges: usize,
    deadline: Time,
}

/// Writes one epoch of an intake's own stream, and holds each request until its frames are saved.
pub(super) struct Framer {
    stream: u8,
    opening: Position,
    branch: u64,
    key: MacKey,
    /// The hash of each frame from `saved` up to `next`. A later frame may follow any of them.
    links: VecDeque<Link>,
    /// The stream's clock at the time of opening. From there it runs with the local clock.
    clock_start: (u64, Time),
    /// The position that the next frame will have.
    next: Position,
    /// Purges wait here even when they would fill a frame, so that a flood crosses each link in trains.
    open: Vec<u8>,
    sealed: Vec<HashedFrame>,
    pub spacing: Duration,
    /// The most that may leave, if links are thin.
    pub purges_per_s: Option<u32>,
    /// The last request to be settled was refused for want of a majority.
    is_stalled: bool,
    next_seal: Time,
    last_sealed: Time,
    /// No frame beyond this has been acknowledged.
    saved: Position,
    /// The last frame that wrote others off. A log may lack those, so no later frame may follow one of them.
    written_off: Position,
    unsaved: VecDeque<Unsaved>,
    unsaved_purges: usize,
    /// How many of the last requests in `unsaved` have yet to be returned by [`Self::take_placed`].
    newly_placed: usize,
}

impl Framer {
    /// Opens the epoch with a frame that covers everything above what recovery has copied. If that may pass over
    /// acknowledged purges, the same frame `sweeps`, so that no server takes the one without the other.
    pub fn open(now: Time, stream: u8, own: &Stream, epoch: u32, sweeps: bool, cx: &Context) -> Self {
        let opening = Position::new(epoch, 0);
        let skipped = opening.0.saturating_sub(own.held.prefix().next().0);
        let start_us = own.clock.estimate(now).micros;
        let mut framer = Self {
            stream,
            opening,
            branch: Branch::name_in_ids(own.fence.branch.name),
            key: own
                .tag_key(epoch, cx.intake_keys().expect("an intake has the intake key").shared())
                .into_owned(),
            links: VecDeque::new(),
            clock_start: (start_us, now),
            next: opening,
            open: Vec::new(),
            sealed: Vec::new(),
            spacing: Duration::from_micros(cx.tuning().frame_spacing_us),
            purges_per_s: None,
            is_stalled: false,
            next_seal: now,
            last_sealed: now,
            saved: opening,
            written_off: opening,
            unsaved: VecDeque::new(),
            unsaved_purges: 0,
            newly_placed: 0,
        };
        let sweep = Purge::SWEEP.to_bytes();
        framer.seal(now, skipped, own.proof.end().map(|end| end.link), if sweeps { &sweep } else { &[] });
        framer
    }

    /// Until the opening is saved, a later epoch might not know of this one, and use its positions again.
    pub fn is_open(&self, saved: Position) -> bool {
        saved >= self.opening
    }

    pub fn unsaved_purges(&self) -> usize {
        self.unsaved_purges
    }

    pub fn clock(&self, now: Time) -> ClockReading {
        let (start_us, started) = self.clock_start;
        let micros = start_us.saturating_add((now - started).as_micros() as u64);
        ClockReading { epoch: self.opening.epoch(), micros }
    }

    pub fn saved(&self) -> Position {
        self.saved
    }

    pub fn next_position(&self) -> Position {
        self.next
    }

    pub fn add(&mut self, now: Time, ticket: u64, purges: &[Purge]) -> Result<(), Refusal> {
        if self.unsaved_purges + purges.len() > MAX_UNSAVED_PURGES {
            return Err(Refusal::Overloaded);
        }
        let id = self.append(purges);
        self.hold(now, ticket, id, purges.len());
        Ok(())
    }

    /// Takes purges that nobody waits for. There is at least one.
    pub fn append(&mut self, purges: &[Purge]) -> PurgeId {
        let first = self.open.len() / Purge::BYTES;
        self.open.extend(purges.iter().flat_map(|purge| purge.to_bytes()));
        let [first_frame, last_frame] = [first, first + purges.len() - 1].map(|it| it / MAX_FRAME_PURGES);
        let frames = (last_frame - first_frame + 1) as u8;
        self.id(Position(self.next.0 + last_frame as u64), frames, (first % MAX_FRAME_PURGES) as u8)
    }

    pub fn id(&self, position: Position, frames: u8, index: u8) -> PurgeId {
        PurgeId { stream: self.stream, position, frames, index, branch: self.branch }
    }

    /// How long the open purges will take to leave, if links are thin.
    pub fn backlog(&self) -> Duration {
        let purges = Duration::from_secs((self.open.len() / Purge::BYTES) as u64);
        self.purges_per_s.map_or(Duration::ZERO, |purges_per_s| purges / purges_per_s)
    }

    /// Settles the ticket once the stream is saved that far. Its time for that runs from when its last frame will leave.
    pub fn hold(&mut self, now: Time, ticket: u64, id: PurgeId, purges: usize) {
        assert!(
            self.unsaved.back().is_none_or(|last| last.id.position <= id.position),
            "requests are out of order"
        );
        self.unsaved.push_back(Unsaved { ticket, id, purges, deadline: now + self.backlog() + SAVE_TIMEOUT });
        self.unsaved_purges += purges;
        self.newly_placed += 1;
    }

    pub fn take_placed(&mut self) -> impl Iterator<Item = (u64, PurgeId)> {
        let first = self.unsaved.len().saturating_sub(std::mem::take(&mut self.newly_placed));
        self.unsaved.range(first..).map(|request| (request.ticket, request.id))
    }

    /// Whether the frame at `position` is surely saved, or may have been covered by an empty one. `None` while it waits.
    pub fn outcome(&self, position: Position) -> Option<bool> {
        (position <= self.saved.max(self.written_off)).then_some(position > self.written_off)
    }

    /// Seals frames of memos behind every purge taken so far, and returns the first one's position.
    pub fn seal_memos(&mut self, now: Time, payloads: impl Iterator<Item = Vec<u8>>) -> Position {
        let mut count = 0;
        for payload in payloads {
            self.seal_open(now);
            self.seal(now, 0, self.links.back().copied(), &payload);
            count += 1;
        }
        Position(self.next.0 - count)
    }

    fn seal_open(&mut self, now: Time) {
        for payload in std::mem::take(&mut self.open).chunks(MAX_FRAME_PURGES * Purge::BYTES) {
            self.seal(now, 0, self.links.back().copied(), payload);
        }
    }

    fn seal(&mut self, now: Time, skipped: u64, follows: Option<Link>, purges: &[u8]) {
        let stamp_us = self.clock(now).micros;
        assert_eq!(self.next.epoch(), self.opening.epoch(), "a frame lies outside its epoch");
        assert!(
            skipped == 0 || purges.is_empty() || self.next == self.opening,
            "a frame with publishers' purges covers other positions"
        );
        let bare =
            Frame { stream: self.stream, position: self.next, skipped, stamp_us, payload: Payload(purges) };
        let frame = bare.sealed(follows, &self.key);
        let link = frame.borrowed().tip().link;
        self.links.push_back(link);
        self.sealed.push(HashedFrame { frame, link });
        (self.next, self.last_sealed) = (self.next.next(), now);
        assert_eq!(self.links.len() as u64, self.next.0 - self.saved.0, "positions are not consecutive");
    }

    pub fn take_sealed(&mut self) -> impl Iterator<Item = HashedFrame> {
        self.sealed.drain(..)
    }

    /// Seals the open purges if it is time, and returns when it next will be. The log has `discarded` the stream up to there.
    pub fn poll(&mut self, now: Time, discarded: Position) -> Time {
        if !self.open.is_empty() && self.next_seal <= now {
            self.next_seal = now + self.present_spacing();
            let later = self.purges_per_s.map(|purges_per_s| self.hold_back(now, purges_per_s));
            self.seal_open(now);
            self.open.extend(later.unwrap_or_default());
        }
        // Some servers have applied the frames of refused requests, so the rest must get them too, or a child could refill
        // from a shield that lacks one. Only if the log has dropped any does an empty frame cover their positions from
        // time to time, since every server would be left with a gap for good.
        if self.unsaved.is_empty()
            && self.saved < discarded
            && self.saved.next() < self.next
            && now - self.last_sealed > INTAKE_DOWN_AFTER
        {
            self.written_off = self.next;
            self.seal(now, self.next.0 - self.saved.next().0, self.links.front().copied(), &[]);
        }
        if self.open.is_empty() { Time::NEVER } else { self.next_seal }
    }

    fn present_spacing(&self) -> Duration {
        if self.is_stalled { self.spacing.max(STALLED_FRAME_SPACING) } else { self.spacing }
    }

    /// Takes out the open purges that must wait for a later seal. Only whole frames go before them, so their IDs hold.
    fn hold_back(&mut self, now: Time, purges_per_s: u32) -> Vec<u8> {
        let frames =
            1 + (purges_per_s as f32 * self.present_spacing().as_secs_f32()) as usize / MAX_FRAME_PURGES;
        let purges = (frames * MAX_FRAME_PURGES).min(self.open.len() / Purge::BYTES);
        self.next_seal = self.next_seal.max(now + Duration::from_secs(purges as u64) / purges_per_s);
        self.open.split_off(purges * Purge::BYTES)
    }

    /// Acknowledges what is saved, and refuses what has waited too long.
    pub fn settle(&mut self, now: Time, saved: Position, settle: &mut impl FnMut(u64, SaveResult)) {
        while self.saved < saved && saved >= self.written_off && self.links.len() > 1 {
            self.links.pop_front();
            self.saved = self.saved.next();
        }
        while let Some(request) =
            self.unsaved.pop_front_if(|request| request.id.position <= saved || request.deadline <= now)
        {
            self.unsaved_purges -= request.purges;
            self.is_stalled = request.id.position > saved;
            settle(
                request.ticket,
                if request.id.position <= saved { Ok(request.id) } else { Err(Refusal::NoMajority) },
            );
        }
    }

    /// Drops any frame that a handoff has just sealed. Its sender offers it again, since it was never called saved.
    pub fn close(self, refusal: Refusal, settle: &mut impl FnMut(u64, SaveResult)) {
        self.unsaved.into_iter().for_each(|request| settle(request.ticket, Err(refusal)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When a request of 20,000 purges is acknowledged, and a small one just after it, if frames are saved as they leave.
    fn on_thin_links() -> Vec<Option<Duration>> {
        let opening = Position::new(1, 0);
        let mut framer = Framer {
            stream: 0,
            opening,
            branch: 0,
            key: MacKey::new(&[0; _]),
            links: [Link::default()].into(),
            clock_start: (0, Time::ZERO),
            next: opening.next(),
            open: Vec::new(),
            sealed: Vec::new(),
            spacing: Duration::from_millis(2),
            purges_per_s: Some(7_500),
            is_stalled: false,
            next_seal: Time::ZERO,
            last_sealed: Time::ZERO,
            saved: opening,
            written_off: opening,
            unsaved: VecDeque::new(),
            unsaved_purges: 0,
            newly_placed: 0,
        };
        for (ticket, purges) in (0..).zip([10_000, 10_000, 1]) {
            framer.add(Time::ZERO, ticket, &vec![Purge::SWEEP; purges]).unwrap();
        }
        let mut times = Vec::new();
        for passed in (0..5000).map(Duration::from_millis) {
            framer.poll(Time::ZERO + passed, Position(0));
            let saved = Position(framer.next.0 - 1);
            framer
                .settle(Time::ZERO + passed, saved, &mut |_, result| times.push(result.ok().map(|_| passed)));
        }
        times
    }

    #[test]
    fn a_request_that_thin_links_take_seconds_to_carry_gets_nobody_refused() {
        assert_eq!(on_thin_links().iter().flatten().count(), 3);
    }

    #[test]
    #[should_panic(expected = "the small request waits")]
    fn known_issue_small_requests_wait_behind_a_large_one_on_thin_links() {
        let waited = on_thin_links()[2].unwrap();
        assert!(waited < Duration::from_secs(1), "the small request waits {waited:?}");
    }
}
