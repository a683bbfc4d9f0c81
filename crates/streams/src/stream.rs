//! One stream, as one node knows it.

mod fork_check;

use std::borrow::Cow;
use std::time::Duration;

use larkspur_base::timing::{
    CLOCK_TRUSTED_FOR, DATING_MARGIN, FRAME_FRESH_FOR, FRAMES_KEPT_LONG, UNVOUCHED_PASSED_ON_FOR,
};
use larkspur_credentials::MacKey;
use larkspur_frame::trailer::{HashedFrame, Link, Tip};
use larkspur_frame::{Frame, FrameRef};
use larkspur_types::Time;
use larkspur_types::position::Position;
use larkspur_types::span::{Span, SpanSet};
use larkspur_wire::{CHUNK_FRAMES, ClockReading, Fence, StreamVouch};

use crate::buffer::FrameBuffer;
use crate::clock::StreamClock;
use crate::dates::{Dates, Mentions};
use crate::pool::PayloadPool;
use crate::proof::{Proof, Reception};
use crate::runs::{AppliedRun, Dater};
use crate::signatures::Signatures;
use crate::witness::Witness;

/// A quiet stream's last chunk stays however old it is, because it may be on no intake's disk yet.
const ALWAYS_KEPT_FRAMES: usize = CHUNK_FRAMES as usize;

/// Nobody pulls a longer gap. A server that has proven more unsaved frames reads on from its landmark instead.
pub const MAX_UNSAVED_KEPT: u64 = 1024;

/// Past this many holes a frame that would make another is ignored, to be fetched again later.
pub(super) const MAX_HOLES: usize = 1 << 16;

/// What a server has found out about whether it shares the intakes' timeline of a stream. The rules are in [`fork_check`].
#[derive(Default)]
struct ForkCheck {
    /// Where an earlier process's bookmark was resumed.
    witness: Option<(Position, Witness)>,
    /// The last junction could not be checked. An intake that is only behind soon names one that can.
    is_in_doubt: bool,
    /// The first and the last of an unbroken series of vouches that have left it so.
    doubts: Option<(Time, Time)>,
    has_forked: bool,
    /// The lowest junction that it could not check, and that no later vouch will let it check.
    unchecked: Option<Position>,
}

pub struct Stream {
    /// What has come, proven or not. Repair and catch-up fill its gaps. It shrinks when a frame proves false.
    pub held: SpanSet,
    pub proof: Proof,
    pub buffer: FrameBuffer,
    /// An intake keeps only those that it has made, since it checks no others.
    pub signatures: Signatures,
    pub clock: StreamClock,
    fork_check: ForkCheck,
    /// An intake takes no frame by its tag beyond this, or of another branch.
    pub fence: Fence,
    mentions: Mentions,
    last_vouched: Time,
    /// When this process last took a frame.
    last_taken: Option<Time>,
    /// The frame that the last vouch named. It may lie below an earlier vouch's.
    pub(super) last_named: Option<Tip>,
    /// How far a majority had saved the stream, by the last vouch.
    pub(super) saved: Position,
    /// The proven end as of an earlier confirmation, and of one before that.
    noted_end: Option<Tip>,
    shared_end: Option<Tip>,
    /// Where a peer said that a new server may start. A bookmark has no links, so a resumed server can name no other frame.
    pub(super) told_start: Option<Tip>,
    /// Frames above this stay in the frame buffer however old they are.
    pub(super) kept_above: Position,
}

/// What an intake's log holds of one stream at a start. A server starts with the default, which is nothing.
#[derive(Clone, Default)]
pub struct StoredStream {
    pub held: SpanSet,
    /// The last frame of each span of `held`, unless the log has discarded that frame.
    pub ends: Vec<Tip>,
    /// What the stream's clock showed `clock_age` ago.
    pub clock: ClockReading,
    pub clock_age: Duration,
    pub fence: Fence,
}

/// A frame that the node did not hold before.
pub struct Arrival {
    pub frame: Frame,
    pub dates: Dates,
    /// Other nodes are likely to lack it still.
    pub is_fresh: bool,
    /// Positions that it has just shown to be missing.
    pub overtook: Span,
}

/// How a frame came.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Via {
    Push,
    Repair,
    /// An intake takes a chunk only under another intake's MAC.
    Chunk,
}

/// How a node tells whether a frame is true.
#[derive(Clone, Copy)]
pub enum Check<'a> {
    /// A server knows that an intake made it, and finds out later by the links whether it is in their timeline.
    Links,
    /// An intake looks at the tag.
    Tag(&'a MacKey),
    /// The same, but a wrong tag need be no lie, since it may be under an earlier intake key.
    OldTag(&'a MacKey),
    /// An intake has made it, or has it under another's MAC.
    Done,
}

impl Stream {
    pub(super) fn new(now: Time, StoredStream { held, ends, clock, clock_age, fence }: StoredStream) -> Self {
        let mut buffer = FrameBuffer::default();
        buffer.raise_floor(held.highest());
        Self {
            held: held.clone(),
            proof: Proof::of_log(held, ends.into_iter()),
            buffer,
            signatures: Signatures::default(),
            clock: StreamClock::restored(now, clock, clock_age),
            fork_check: ForkCheck::default(),
            fence,
            mentions: Mentions::default(),
            last_vouched: now,
            last_taken: None,
            last_named: None,
            saved: Position(0),
            noted_end: None,
            shared_end: None,
            told_start: None,
            kept_above: Position(u64::MAX),
        }
    }

    /// The key of an epoch's tags, if that epoch is of the present branch or the one before.
    pub fn tag_key<'a>(&self, epoch: u32, shared: &'a MacKey) -> Cow<'a, MacKey> {
        let branch = self.fence.branch;
        match if epoch < branch.since { branch.parent } else { branch.name } {
            0 => Cow::Borrowed(shared),
            name => Cow::Owned(shared.child("branch", &name)),
        }
    }

    /// Whether it holds frames above a gap that nothing is filling, as a dead intake leaves. It then hands none of those
    /// out, or servers that have forgotten them, or have restarted, would apply them again for ever. That loses no purge:
    /// the lowest gap can be filled from a peer's prefix, unless no majority has ever saved what lies above it.
    fn is_stalled(&self, now: Time) -> bool {
        !self.held.above().is_empty() && self.last_taken.is_none_or(|at| now - at > UNVOUCHED_PASSED_ON_FOR)
    }

    /// What it tells its peers that it has.
    pub(super) fn offered(&self, now: Time) -> Cow<'_, SpanSet> {
        let is_guarded = self.proof.is_wary(now) || self.proof.has_strays();
        let all = if is_guarded { self.proof.proven() } else { &self.held };
        if self.is_stalled(now) { Cow::Owned(SpanSet::through(all.prefix())) } else { Cow::Borrowed(all) }
    }

    /// What it gives a peer that asks for this span.
    pub fn repairs(&self, now: Time, span: Span) -> impl DoubleEndedIterator<Item = &Frame> {
        let is_stalled = self.is_stalled(now);
        self.buffer.overlapping(span).filter(move |frame| {
            (!self.proof.has_strays() || frame.position <= self.proof.vouched())
                && (!is_stalled || frame.position <= self.held.prefix())
        })
    }

    pub(super) fn note_end(&mut self) {
        self.shared_end = std::mem::replace(&mut self.noted_end, self.proof.end());
    }

    /// Where a new server may start. The last frames before a split may never be saved, and no later one would name them.
    pub(super) fn start(&self) -> Option<Tip> {
        self.shared_end.or(self.proof.end())
    }

    /// Whether the frame has purges of unknown age, which the next vouch can date. Applied now, they would drop every
    /// body up to now. Or they only seem late, to a clock that has gained since the last vouch, and would drop too few.
    /// An intake that has vouched for the frame has already told all that it knows of the clock.
    pub fn awaits_clock(&mut self, now: Time, frame: FrameRef<'_>) -> bool {
        let is_doubtful = |age| age > DATING_MARGIN && now - self.last_vouched > CLOCK_TRUSTED_FOR;
        (self.clock.age(now, frame.position.epoch(), frame.stamp_us).is_none_or(is_doubtful)
            || self.clock.is_outrun(now, frame.stamp_us))
            && frame.purges().len() > 0
            && frame.position > self.proof.vouched()
    }

    fn is_fresh(&self, now: Time, frame: FrameRef<'_>, via: Via) -> bool {
        // Only fresh frames are pushed, so the sender's judgement stands in for a clock that is unknown.
        let age = self.clock.age(now, frame.position.epoch(), frame.stamp_us);
        age.map_or(via == Via::Push, |age| age < FRAME_FRESH_FOR)
    }

    /// Whether the stream has no use for the frame, whose own `link` is given.
    pub fn has(&self, now: Time, frame: FrameRef<'_>, link: Link, via: Via) -> bool {
        // A late frame may be part of a run in doubt, so it cannot be told from a rival. It is fetched again if need be.
        self.held.contains(frame.span())
            && (self.buffer.rivals(frame.position).any(|(_, kept)| kept == link)
                || self.proof.proven().contains(frame.span())
                || !self.is_fresh(now, frame, via))
    }

    pub(super) fn accept(
        &mut self,
        now: Time,
        hashed: HashedFrame,
        via: Via,
        check: Check,
        pool: Option<&dyn PayloadPool>,
    ) -> Option<Arrival> {
        let (frame, tip) = (hashed.borrowed(), hashed.tip());
        if self.has(now, frame, tip.link, via) {
            return None;
        }
        let (span, epoch, is_fresh) = (frame.span(), frame.position.epoch(), self.is_fresh(now, frame, via));
        let age = self.clock.age(now, epoch, frame.stamp_us);
        let overtook = Span { after: self.held.highest(), through: span.after };
        if !overtook.is_empty() && self.held.above().len() >= MAX_HOLES {
            return None;
        }
        let came = self.proof.first_came(tip).unwrap_or(now);
        let dates = self.mentions.date(now, frame, age.unwrap_or_default(), came);
        let reception = match check {
            Check::Links => self.proof.receive(now, frame, tip, is_fresh, via == Via::Chunk),
            Check::Tag(_) | Check::OldTag(_) if epoch > self.fence.epoch => Reception::Refused,
            Check::Tag(key) | Check::OldTag(key) if !frame.is_authentic(&self.tag_key(epoch, key)) => {
                let is_lie = matches!(check, Check::Tag(_)) && epoch >= self.fence.branch.since;
                self.proof.notice_lies(now, is_lie.into());
                Reception::Refused
            }
            Check::Tag(_) | Check::OldTag(_) | Check::Done => {
                self.proof.add_proven(span.after, tip);
                Reception::New
            }
        };
        if reception != Reception::Refused {
            self.held.insert(span);
            self.last_taken = Some(now);
        }
        self.follow_proof();
        if reception == Reception::Refused {
            return None;
        }
        let frame = pool.map(|pool| frame.with(pool.share(frame))).unwrap_or(hashed.frame);
        // Peers pull what they lack of a backlog that is pushed on, and read chunks from the shelf.
        if is_fresh || via != Via::Chunk || self.held.highest().0 - frame.position.0 < CHUNK_FRAMES {
            self.buffer.insert(frame.clone(), tip.link, pool);
        } else {
            self.buffer.raise_floor(frame.position);
        }
        (reception == Reception::New).then_some(Arrival { frame, dates, is_fresh, overtook })
    }

    /// A copy of what the chunk worker needs in order to date the frames above `after` on its own thread.
    pub fn dater(&self, after: Position) -> Dater {
        let through = Position(self.proof.vouched().0.saturating_sub(CHUNK_FRAMES));
        let strays = self.proof.stray_positions();
        Dater { clock: self.clock.clone(), mentions: self.mentions.clone(), strays, after, through }
    }

    pub(super) fn accept_run(&mut self, now: Time, run: AppliedRun) -> bool {
        let is_new = self.held.within(run.span()).next().is_none() && self.held.above().len() < MAX_HOLES;
        let is_taken = is_new && self.proof.receive_run(now, run) == Reception::New;
        if is_taken {
            self.held.insert(run.span());
            self.last_taken = Some(now);
            self.buffer.raise_floor(run.tip.position);
        }
        self.follow_proof();
        is_taken
    }

    fn follow_proof(&mut self) {
        self.check_junctions();
        let forgotten = self.proof.take_forgotten();
        if forgotten.iter().any(|&(_, span)| !self.proof.proven().contains(span)) {
            self.held = self.proof.held();
        }
        for (tip, _) in forgotten {
            self.buffer.remove(tip);
        }
        assert!(self.held.prefix() >= self.proof.proven().prefix(), "a proven frame is not held");
    }

    /// Counts everything up to `through` as proven, without having it.
    pub(super) fn skip(&mut self, through: Position) {
        self.held.insert(Span { after: Position(0), through });
        self.buffer.raise_floor(through);
        self.proof.skip(through);
        self.follow_proof();
    }

    /// Counts everything up to `tip` as held on a peer's word, until the links show whether there was such a frame.
    pub(super) fn presume(&mut self, now: Time, tip: Tip) {
        self.proof.presume(now, tip);
        self.held = self.proof.held();
        self.buffer.raise_floor(tip.position);
    }

    /// Names an intake's frame at this position, if that is in memory or the stream's last.
    pub fn tip_at(&self, position: Position) -> Option<Tip> {
        let kept = self.buffer.link(position).map(|link| Tip { position, link });
        kept.or(self.proof.end().filter(|end| end.position == position))
    }

    /// An intake's word on the frame at `position`. If it no longer has that frame in memory, it names a later one.
    pub(super) fn vouch(&self, now: Time, position: Position, saved: Position) -> StreamVouch {
        let tip = self.tip_at(position).or(self.proof.end().filter(|end| end.position > position));
        let (position, time) = (tip.map_or(position, |tip| tip.position), self.clock.time(now));
        StreamVouch {
            position,
            link: tip.map(|tip| tip.link),
            unsaved: position.0.saturating_sub(saved.0),
            clock: time.estimate,
            is_from_disk: time.is_from_disk,
            guessed_ms: self.clock.guessed_ms(now),
        }
    }

    pub(super) fn hear_vouch(&mut self, asked: Time, now: Time, vouch: &StreamVouch) {
        // For a silent stream the server's own estimate is as good, and rests on one clock fewer.
        if vouch.guessed_ms.is_some() || vouch.clock.epoch > self.clock.estimate(now).epoch {
            self.clock.follow(asked, now, vouch.clock, vouch.guessed());
        }
        self.mentions.hear(asked, now, vouch);
        self.last_vouched = now;
        self.saved = Position(vouch.position.0.saturating_sub(vouch.unsaved));
        self.last_named = vouch.link.map(|link| Tip { position: vouch.position, link });
        if let Some(tip) = self.last_named {
            self.proof.hear_vouch(now, tip);
            self.follow_proof();
        }
        self.proof.notice_naming(now, vouch.position, vouch.link.is_some());
        self.weigh_doubt(now, vouch.position);
        self.mentions.forget_through(self.proof.proven().prefix());
    }

    /// On a server. An intake may die with frames that it has vouched for and no majority has. The other intakes then pull
    /// them all from here, and vouch meanwhile for the last saved frame or a later one, whose link must be at hand.
    fn keeps_unsaved(&self) -> bool {
        self.last_named.is_some()
            && self.saved < self.proof.proven().prefix()
            && self.held.highest().0 - self.saved.0 <= MAX_UNSAVED_KEPT
    }

    pub(super) fn trim_buffer(&mut self, now: Time, keep: Duration) {
        let newest_us = self.buffer.newest().map_or(0, |frame| frame.stamp_us);
        let clock_us = if self.clock.is_known() { self.clock.estimate(now).micros } else { newest_us };
        let expired_us = clock_us.saturating_sub(keep.as_micros() as u64);
        let kept_above = if self.keeps_unsaved() { self.saved.previous() } else { self.kept_above };
        while self.buffer.len() > ALWAYS_KEPT_FRAMES
            && self
                .buffer
                .oldest()
                .is_some_and(|frame| frame.stamp_us < expired_us && frame.position <= kept_above)
        {
            self.buffer.drop_oldest();
        }
        self.signatures.serves_other_cities = keep >= FRAMES_KEPT_LONG;
        self.signatures.forget_before(self.buffer.oldest().map_or(self.buffer.floor(), |it| it.position));
    }
}
