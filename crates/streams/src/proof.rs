//! Which of a stream's frames are known to be in the intakes' timeline.
//!
//! A server applies a frame as soon as it knows that an intake made it. But that intake may not have saved it, and after
//! a fork another frame can take its position. So the frame stays in doubt until the links lead back to it from one
//! that an intake has vouched for. Only proven frames count towards a lease, a receipt or a bookmark. Several rivals for
//! one position may be in doubt at once, so a false frame that comes first does not keep the true one out.
//!
//! A peer could still refill each gap with false frames sooner than repair brings the true ones. So a server that has
//! met one is wary for a while: of the frames that an intake has vouched for, it takes each only when the one
//! after has named it. Repairs come newest first, so that costs no round trip.

use std::collections::BTreeMap;

use larkspur_base::timing::{
    FRAMES_KEPT_LONG, UNNAMED_AWAITED_FOR, UNVOUCHED_PASSED_ON_FOR, WARY_FOR, WORD_TRUSTED_FOR,
};
use larkspur_frame::FrameRef;
use larkspur_frame::trailer::{Link, Tip};
use larkspur_types::Time;
use larkspur_types::position::Position;
use larkspur_types::span::{Span, SpanSet};
use larkspur_wire::CHUNK_FRAMES;

use crate::doubts::{Doubted, Doubts};
use crate::runs::AppliedRun;

/// Past this many, frames in doubt are forgotten and fetched again, and further wanted ones are not remembered.
const MAX_UNSETTLED: usize = 1 << 15;

/// Intakes go on offering a silent stream's last chunk.
const MAX_STRAYS: usize = 2 * CHUNK_FRAMES as usize;

/// More than two confirmed intakes differ by.
const RECENT_LINKS: usize = 512;

/// More would let a liar flood the network, since each new frame is passed on.
const MAX_RIVALS: usize = 3;

/// Invariant: `proven` only grows, and `claim` lies above its prefix.
#[derive(Default)]
pub struct Proof {
    proven: SpanSet,
    /// The link of the last frame in each span of `proven`, unless that was skipped.
    ends: BTreeMap<Position, Link>,
    doubted: Doubts,
    /// True frames that have yet to come. No frame in doubt covers any of these positions.
    wanted: BTreeMap<Position, Link>,
    /// The end of a run of frames in doubt that goes on from the proven prefix.
    claim: Option<Tip>,
    vouched: Position,
    /// The frame after this one is proven and does not name it.
    unlinked: Position,
    /// A position for which vouches have named no frame, and when the first and the last of them came.
    unnamed: Option<(Position, Time, Time)>,
    /// The positions that were last emptied for a true frame.
    cleared: Option<Span>,
    /// Frames that have been taken out of doubt without being proven.
    forgotten: Vec<(Tip, Span)>,
    /// When each frame first came that has no entry of its own any more. It may be a true one that was cleared with its
    /// neighbours, or lies above a hole that its intake never lived to write off, and then comes again.
    strays: BTreeMap<Tip, Time>,
    /// The starts of the last proven links, by position. In a split, later frames push those out of the timeline.
    recent_links: Vec<[u8; 4]>,
    /// The last wanted position for which a chunk has brought another frame, and when the first and the last did.
    contested: (Position, Time, Time),
    /// The junctions that the stream has yet to check for a fork.
    junctions: Vec<Junction>,
    /// The last position that has been counted as proven without its frame.
    skipped: Position,
    false_frames: u64,
    wary_until: Time,
    /// The last vouch fell short of frames that came long before it.
    has_strays: bool,
    /// Rises whenever what is proven, doubted or claimed may have changed.
    edition: u64,
}

/// What becomes of a frame that a server is offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reception {
    New,
    Known,
    Refused,
}

/// A true frame whose position the server holds already.
pub(crate) struct Junction {
    pub tip: Tip,
    /// Of the frame that the server has proven there, if that ends a span.
    pub own: Option<Link>,
    /// Whether the server has taken a later frame that names it, and so covers all that the server held beyond it.
    pub is_covered: bool,
}

impl Proof {
    /// For what an intake's own log holds, whose spans end in these frames.
    pub(crate) fn of_log(held: SpanSet, ends: impl Iterator<Item = Tip>) -> Self {
        Self { proven: held, ends: ends.map(|end| (end.position, end.link)).collect(), ..Self::default() }
    }

    pub fn proven(&self) -> &SpanSet {
        &self.proven
    }

    /// The last frame of the proven prefix.
    pub fn end(&self) -> Option<Tip> {
        let position = self.proven.prefix();
        self.ends.get(&position).map(|&link| Tip { position, link })
    }

    /// If this frame is true, then all up to it have been applied.
    pub fn claim(&self) -> Option<Tip> {
        self.claim
    }

    pub(super) fn edition(&self) -> u64 {
        self.edition
    }

    /// The last position that an intake has vouched for.
    pub fn vouched(&self) -> Position {
        self.vouched
    }

    pub(super) fn last_doubted(&self) -> Position {
        self.doubted.last().map_or(Position(0), |frame| frame.tip.position)
    }

    /// Of a frame that ends a span of proven ones.
    pub(super) fn link_at_end(&self, position: Position) -> Option<Link> {
        self.ends.get(&position).copied()
    }

    pub(super) fn doubted(&self) -> &Doubts {
        &self.doubted
    }

    /// The frame that one in doubt follows.
    pub(super) fn before(&self, tip: Tip) -> Option<Tip> {
        self.doubted.get(tip)?.named()
    }

    /// Whether a vouch or a frame that has been taken names this one, which shows that an intake made it.
    pub fn names(&self, tip: Tip) -> bool {
        self.named_at(tip.position).any(|named| named == tip)
    }

    /// The frames at this position that are so named.
    pub fn named_at(&self, position: Position) -> impl Iterator<Item = Tip> {
        let next = self.doubted.since(position.next()).take(MAX_RIVALS);
        let followed = next.filter_map(move |frame| frame.follows.filter(|_| frame.after == position));
        let links = self.wanted.get(&position).copied().into_iter().chain(followed);
        links.map(move |link| Tip { position, link })
    }

    /// Whether it knows which frame belongs at this position, and lacks it.
    pub(super) fn wants(&self, position: Position) -> bool {
        self.wanted.contains_key(&position)
    }

    /// When this very frame first came, if it has been forgotten.
    pub(super) fn first_came(&self, tip: Tip) -> Option<Time> {
        self.strays.get(&tip).copied()
    }

    pub(super) fn stray_positions(&self) -> Vec<Position> {
        self.strays.keys().map(|tip| tip.position).collect()
    }

    /// How many frames have been shown to be false.
    pub fn false_frames(&self) -> u64 {
        self.false_frames
    }

    pub fn is_wary(&self, now: Time) -> bool {
        now < self.wary_until
    }

    /// Whether it holds old frames that no vouch has reached. If so, it hands out no frame in doubt. Servers keep a false
    /// frame for much longer than they hand it out, so none that has forgotten it can get it back.
    pub(super) fn has_strays(&self) -> bool {
        self.has_strays
    }

    /// Whether a frame that is not wanted may be put in doubt.
    fn is_plausible(&self, span: Span) -> bool {
        span.len() == 1
            && span.through > self.vouched
            && span.through.0 - self.vouched.0 <= MAX_UNSETTLED as u64
    }

    pub(super) fn notice_lies(&mut self, now: Time, false_frames: usize) {
        self.false_frames += false_frames as u64;
        if false_frames > 0 {
            self.grow_wary(now);
        }
    }

    /// Drops the frames beyond the last vouch that a wary server would not have taken.
    pub(super) fn grow_wary(&mut self, now: Time) {
        if !self.is_wary(now) {
            let (vouched, limit) = (self.vouched, self.vouched.0.saturating_add(MAX_UNSETTLED as u64));
            self.forget_if(|span, _| span.through > vouched && (span.len() > 1 || span.through.0 > limit));
        }
        self.wary_until = now + WARY_FOR;
    }

    pub fn bytes(&self) -> usize {
        // Queues and a tree's nodes are about half full.
        2 * (self.doubted.len() * size_of::<Doubted>() + self.wanted.len() * size_of::<Tip>())
    }

    /// A position that is not proven and never will be, because neither a later frame nor a vouch names the frame there.
    pub fn unprovable(&self) -> Option<Position> {
        let may_come = self.wanted.contains_key(&self.unlinked);
        let unnamed = self.unnamed.filter(|&(_, first, last)| last - first > UNNAMED_AWAITED_FOR);
        let ends = (!may_come).then_some(self.unlinked).into_iter().chain(unnamed.map(|it| it.0));
        ends.filter(|&end| !self.proven.contains(Span::at(end))).max()
    }

    /// Takes each vouch. One has no link if its intake has given up the stream's last frame, and no peer has named that.
    pub(super) fn notice_naming(&mut self, now: Time, position: Position, has_link: bool) {
        let series = self.unnamed.filter(|&(at, _, last)| at == position && now - last < WORD_TRUSTED_FOR);
        let is_in_doubt = !has_link && self.doubted.at(position).next().is_some();
        self.unnamed = is_in_doubt.then_some((position, series.map_or(now, |(_, first, _)| first), now));
    }

    /// Takes another intake's word for the frame that ends the proven prefix, if this one has skipped that.
    pub(super) fn name_end(&mut self, tip: Tip) {
        if tip.position == self.proven.prefix() {
            self.ends.entry(tip.position).or_insert(tip.link);
        }
    }

    /// All that is proven or in doubt.
    pub(super) fn held(&self) -> SpanSet {
        let mut held = self.proven.clone();
        self.doubted.runs().for_each(|run| held.insert(run.span()));
        held
    }

    pub(super) fn take_forgotten(&mut self) -> Vec<(Tip, Span)> {
        std::mem::take(&mut self.forgotten)
    }

    pub(super) fn take_junctions(&mut self) -> Vec<Junction> {
        std::mem::take(&mut self.junctions)
    }

    /// A link covers its position, so one from an earlier lap matches nothing.
    pub(super) fn has_lately_proven(&self, tip: Tip) -> bool {
        self.recent_links.get(tip.position.0 as usize % RECENT_LINKS) == tip.link.0.first_chunk()
    }

    /// Whether a frame that it wants keeps coming only as a rival. After a fork, a log can hold the other branch's for good.
    pub(super) fn is_contested(&self) -> bool {
        let (position, first, last) = self.contested;
        self.wanted.contains_key(&position) && last - first > WORD_TRUSTED_FOR
    }

    pub(super) fn skipped(&self) -> Position {
        self.skipped
    }

    /// Takes a frame that is known to be true.
    pub(super) fn add_proven(&mut self, after: Position, tip: Tip) {
        self.edition += 1;
        self.proven.insert(Span { after, through: tip.position });
        self.ends.remove(&after);
        if !self.proven.contains(Span::at(tip.position.next())) {
            self.ends.insert(tip.position, tip.link);
        }
    }

    pub(super) fn skip(&mut self, through: Position) {
        self.skipped = self.skipped.max(through);
        if let Some((&position, &link)) = self.wanted.range(..=through).next_back()
            && !self.proven.contains(Span::at(through))
        {
            let is_covered = self.proven.contains(Span { after: position, through: through.next() });
            self.junctions.push(Junction { tip: Tip { position, link }, own: None, is_covered });
            self.ends.extend((position == through && !is_covered).then_some((position, link)));
        }
        self.proven.insert(Span { after: Position(0), through });
        self.tidy();
    }

    /// Takes a peer's word for where the stream stood. Nobody can name a frame early, so if `tip` is ever proven,
    /// all up to it had been sealed when the peer spoke.
    pub(super) fn presume(&mut self, now: Time, tip: Tip) {
        if tip.position > self.proven.prefix() && self.wanted.range(..=tip.position).next().is_none() {
            self.doubted.insert(Doubted { tip, after: Position(0), follows: None, came: now });
            self.edition += 1;
        }
    }

    /// What it has taken a peer's word for, while that is in doubt.
    pub(super) fn presumed(&self) -> Option<Tip> {
        self.doubted.iter().find(|frame| frame.after == Position(0)).map(|frame| frame.tip)
    }

    pub(super) fn receive(
        &mut self,
        now: Time,
        frame: FrameRef<'_>,
        tip: Tip,
        is_fresh: bool,
        is_in_chunk: bool,
    ) -> Reception {
        let doubted = Doubted { tip, after: frame.span().after, follows: frame.follows(), came: now };
        self.doubt(doubted, !is_fresh && frame.skipped == 0, is_in_chunk)
    }

    pub(super) fn receive_run(
        &mut self,
        now: Time,
        AppliedRun { after, follows, tip, .. }: AppliedRun,
    ) -> Reception {
        assert!(tip.position <= self.vouched, "a later vouch could name a frame inside the run");
        self.doubt(Doubted { tip, after, follows, came: now }, true, true)
    }

    fn doubt(&mut self, mut doubted: Doubted, may_join_run: bool, is_in_chunk: bool) -> Reception {
        let (now, tip, span) = (doubted.came, doubted.tip, doubted.span());
        if let Some(&link) = self.wanted.get(&tip.position) {
            if link != tip.link {
                // One relay's lie says nothing of what the logs hold, however long they take to answer.
                if is_in_chunk {
                    let (position, first, _) = self.contested;
                    self.contested = (tip.position, if position == tip.position { first } else { now }, now);
                }
                self.notice_lies(now, 1);
                return Reception::Refused;
            }
            self.doubted.insert(doubted);
            self.prove(now, tip);
            return Reception::New;
        }
        if self.wanted.range(doubted.after.next()..=tip.position).next().is_some() {
            return Reception::Refused;
        }
        // Most frames are the newest, and need no search.
        let is_newest = self.last_doubted() < tip.position;
        if !is_newest && self.doubted.get(tip).is_some() {
            return Reception::Known;
        }
        let is_crowded = !is_newest && self.doubted.at(tip.position).count() >= MAX_RIVALS;
        if is_crowded || self.is_wary(now) && !is_in_chunk && !self.is_plausible(span) {
            return Reception::Refused;
        }
        if self.doubted.len() >= MAX_UNSETTLED {
            self.forget_if(|_, _| true);
        }
        // Only a vouch that was overtaken, or comes from an intake that is behind, can name a frame inside such a run.
        // The run is then fetched again.
        if may_join_run
            && tip.position <= self.vouched
            && !doubted.after.0.is_multiple_of(CHUNK_FRAMES)
            && let Some(run) = doubted.named().and_then(|named| self.doubted.remove(named))
        {
            // The run may begin with a frame that came by push, long ago.
            self.note_stray(&run);
            doubted = Doubted { tip, ..run };
        }
        self.doubted.insert(doubted);
        self.extend_claim();
        Reception::New
    }

    /// Takes an intake's word that this frame is true, and that it knows of no later one.
    pub(super) fn hear_vouch(&mut self, now: Time, tip: Tip) {
        self.vouched = self.vouched.max(tip.position);
        if self.proven.contains(Span::at(tip.position)) {
            self.junctions.push(Junction { tip, own: self.link_at_end(tip.position), is_covered: false });
        }
        if tip.position == self.proven.prefix() {
            self.ends.insert(tip.position, tip.link);
        }
        self.prove(now, tip);
        let last = self.doubted.last().filter(|last| last.tip.position > tip.position);
        let unvouched_for = last.map(|frame| now - frame.came);
        self.has_strays = unvouched_for > Some(UNVOUCHED_PASSED_ON_FOR);
        // A false frame far ahead would otherwise leave a gap for good.
        if unvouched_for > Some(FRAMES_KEPT_LONG) {
            self.forget_if(|span, came| span.through > tip.position && now - came > FRAMES_KEPT_LONG);
        }
    }

    /// Follows the links back from a true frame, until it meets one that is proven or has yet to come.
    fn prove(&mut self, now: Time, mut tip: Tip) {
        while !self.proven.contains(Span::at(tip.position)) {
            if let own @ Some(_) = self.wanted.get(&tip.position).copied().filter(|&it| it != tip.link) {
                self.junctions.push(Junction { tip, own, is_covered: false });
            }
            let found = self.doubted.remove(tip);
            let rivals = self.forget(self.doubted.at(tip.position).copied().collect());
            self.notice_lies(now, rivals);
            let Some(found) = found else {
                self.want(now, tip);
                break;
            };
            let Doubted { after, follows, .. } = self.take_run(found);
            self.wanted.extract_if(after.next()..=tip.position, |_, _| true).count();
            if let Some(link) = follows.filter(|_| self.proven.contains(Span::at(after))) {
                let own = self.link_at_end(after);
                self.junctions.push(Junction { tip: Tip { position: after, link }, own, is_covered: true });
            }
            self.add_proven(after, tip);
            match follows {
                Some(link) => tip = Tip { position: after, link },
                None => {
                    self.unlinked = self.unlinked.max(after);
                    break;
                }
            }
        }
        self.tidy();
    }

    /// Takes the frames before a true one out of doubt, so that one step proves them all. It stops at a position that has
    /// a rival, or is wanted or proven. Returns the oldest.
    fn take_run(&mut self, mut first: Doubted) -> Doubted {
        self.recent_links.resize(RECENT_LINKS, [0; _]);
        loop {
            let Tip { position, link } = first.tip;
            self.recent_links[position.0 as usize % RECENT_LINKS].copy_from_slice(&link.0[..4]);
            let is_plain = self.doubted.at(first.after).count() == 1
                && !self.wanted.contains_key(&first.after)
                && !self.proven.contains(Span::at(first.after));
            match first.named().filter(|_| is_plain).and_then(|named| self.doubted.remove(named)) {
                Some(before) => first = before,
                None => return first,
            }
        }
    }

    /// Makes room for a true frame, so that repair and catch-up see a gap there.
    fn want(&mut self, now: Time, tip: Tip) {
        if self.wanted.len() < MAX_UNSETTLED {
            self.wanted.insert(tip.position, tip.link);
        }
        if self.doubted.runs().any(|run| run.span().intersection(Span::at(tip.position)).is_some()) {
            // While false frames go on below the last ones, more are cleared each time.
            let last = self.cleared.filter(|last| (last.after..=last.through).contains(&tip.position));
            let depth = last.map_or(1, |last| last.len().saturating_mul(CHUNK_FRAMES));
            let cleared =
                Span { after: Position(tip.position.0.saturating_sub(depth)), through: tip.position };
            self.forget_if(|span, _| span.intersection(cleared).is_some());
            self.cleared = Some(cleared);
            // The first may have been a true frame that writes off others.
            if last.is_some() {
                self.grow_wary(now);
            }
        }
    }

    fn forget_if(&mut self, is_forgotten: impl Fn(Span, Time) -> bool) {
        self.forget(self.doubted.iter().filter(|it| is_forgotten(it.span(), it.came)).copied().collect());
    }

    /// Takes frames out of doubt without proving them, so that they are fetched again. Returns how many.
    fn forget(&mut self, gone: Vec<Doubted>) -> usize {
        self.edition += 1;
        gone.iter().rev().for_each(|frame| _ = self.doubted.remove(frame.tip));
        for frame in &gone {
            self.forgotten.push((frame.tip, frame.span()));
            self.note_stray(frame);
        }
        self.claim.take_if(|_| !gone.is_empty());
        gone.len()
    }

    /// For an entry that has left `doubted`.
    fn note_stray(&mut self, frame: &Doubted) {
        let (tip, span) = (frame.tip, frame.span());
        // A run has only the time of its first frame, and never lies beyond the last vouch.
        if (span.len() == 1 || tip.position > self.vouched) && !self.proven.contains(span) {
            self.strays.entry(tip).or_insert(frame.came);
            if self.strays.len() > MAX_STRAYS {
                self.strays.pop_first();
            }
        }
    }

    /// Drops what the proven prefix has passed.
    fn tidy(&mut self) {
        let prefix = self.proven.prefix();
        self.forget(self.doubted.iter().take_while(|it| it.tip.position <= prefix).copied().collect());
        self.wanted.extract_if(..=prefix, |_, _| true).count();
        self.strays.extract_if(..=*Tip::all_at(prefix).end(), |_, _| true).count();
        self.ends.extract_if(..prefix, |_, _| true).count();
        self.claim.take_if(|claim| claim.position <= prefix);
        self.extend_claim();
    }

    fn extend_claim(&mut self) {
        debug_assert!(self.claim.is_none_or(|it| it.position > self.proven.prefix()), "a claim is proven");
        self.edition += 1;
        loop {
            let last = self.claim.map_or(self.proven.prefix(), |claim| claim.position);
            if self.last_doubted() <= last {
                return;
            }
            let follows = |frame: &&Doubted| self.claim.is_none_or(|claim| frame.named() == Some(claim));
            match self.doubted.at(last.next()).find(follows).map(|frame| frame.tip) {
                Some(tip) => self.claim = Some(tip),
                None => return,
            }
        }
    }
}
