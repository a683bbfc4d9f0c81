//! Sends purges a second time, after a wait that their publisher chose.
//!
//! A request is a memo in a frame, so every intake has it, and it survives what a purge does. Each intake times every
//! request. The one that took it sends the purges, and any other does if its turn comes and no memo says that they went.
//!
//! Invariant: a request that this intake has read stays in `waiting` until a repeat of it is saved and done.
//! If its log drops the request sooner, a sweep covers it or a stream forks, it writes a copy.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use larkspur_base::timing::{
    INTAKE_UNHEARD_AFTER, REPEAT_MEMO_INTERVAL, REPEAT_REVIEW_INTERVAL, REPEAT_STEP, REPEAT_TURN,
};
use larkspur_frame::Frame;
use larkspur_types::position::{MAX_INTAKES, Position, Positions};
use larkspur_types::span::{Span, SpanSet};
use larkspur_types::{Purge, Time};

use crate::countdown::{Countdown, Horizon};
use crate::coverage::Coverage;
use crate::disk::{Read, Stored};
use crate::framer::Framer;
use crate::memo::{MAX_MEMO_PURGES, Memo, MemoId, Memos, RequestId};
use crate::quorum::Quorum;
use crate::request::{PurgeId, Refusal, SaveResult};
use crate::walk::Walk;

/// 100,000 a second, so that what fell due in an outage does not crowd out fresh purges.
const PURGES_PER_TICK: usize = 2000;
/// At one for each step, they outlast the longest time for which a publisher may serve stale.
const MAX_PAST: usize = 12_000;
const MAX_WITNESSED: usize = 100_000;

struct RepeatRequest {
    purges: Box<[[u8; Purge::BYTES]]>,
    after_s: u16,
    /// The request itself, or its latest copy.
    memo: MemoId,
}

#[derive(Default)]
pub struct Repeats {
    /// A start reads the log from `finished` on.
    walk: Walk,
    /// See [`crate::Marks::repeated`].
    finished: Positions,
    /// What was synced at later times. One of these becomes `finished`, so that a start which reads a request also
    /// reads the memo of its repeat, in whichever stream that is.
    later: VecDeque<Positions>,
    next_review: Time,
    waiting: BTreeMap<RequestId, RepeatRequest>,
    /// Each waiting request that the log has dropped within this, or that a sweep has covered, has a later copy.
    copied: Option<Positions>,
    /// A request outside it may be known only to intakes that are away.
    pub(super) coverage: Coverage,
    /// The requests outside it whose repeats this process has seen done.
    witnessed: BTreeSet<RequestId>,
    countdown: Countdown,
    /// For each stream, the requests whose waits have ended, and when.
    due: [VecDeque<(Time, RequestId)>; MAX_INTAKES],
    /// Sent by this intake, and not yet saved.
    sent: Vec<(Position, Vec<RequestId>)>,
    /// Where each request's repeat was saved.
    repeated: BTreeMap<RequestId, MemoId>,
    /// Every repeat that has been forgotten lies within this.
    forgotten: Positions,
    /// `finished` and `forgotten` as they were at some times, so that later repeats do not hold up an old one's receipt.
    past: VecDeque<(Time, Positions, Positions)>,
    unsealed: Memos,
    /// Each with the frame and index of its first memo among the unsealed, and the frame of its last.
    tickets: Vec<(u64, (u64, u8), u64)>,
    /// Since when it has had every memo that the others had saved.
    abreast_since: Option<Time>,
    /// When the stretch began that the next [`Memo::Waited`] counts, the last frame before that, and whose requests waited.
    stretch: Option<(Time, Position, Vec<u16>)>,
}

impl Repeats {
    pub(super) fn new(stored: &Stored) -> Self {
        let mut repeats = Self { finished: stored.marks.repeated.clone(), ..Self::default() };
        if repeats.finished.is_empty() {
            repeats.finished = stored.held.iter().map(SpanSet::prefix).collect();
        }
        (repeats.forgotten, repeats.coverage) = (repeats.finished.clone(), Coverage::new(&stored.marks));
        for (stream, held) in (0..).zip(&stored.held) {
            let unfinished = Span { after: repeats.finished[usize::from(stream)], through: held.highest() };
            // The last process may have ended before it had copied what the log dropped.
            let dropped = Span { through: stored.marks.discarded[usize::from(stream)], ..unfinished };
            repeats.coverage.exclude(stream, dropped);
            let spans = held.spans().filter_map(|span| span.intersection(unfinished));
            repeats.walk.unread.extend(spans.map(|span| (stream, span)));
        }
        repeats
    }

    pub(super) fn finished(&self) -> &Positions {
        &self.finished
    }

    pub fn take_read(&mut self) -> Option<Read> {
        self.walk.take_read()
    }

    /// Returns whether the read was its own.
    pub(super) fn handle_read(&mut self, read: Read, frames: &[Frame]) -> bool {
        self.walk.handle_read(read, frames).map(|frames| frames.for_each(|it| self.notice(it))).is_some()
    }

    fn has_read_log(&self) -> bool {
        self.walk.unread.is_empty()
    }

    pub(super) fn follow_branches(&mut self, quorum: &Quorum) {
        if self.coverage.follow(quorum.fences(), quorum.synced()) {
            // Other logs may have other frames where these memos lie, so each counts as dropped.
            self.waiting.values_mut().for_each(|request| request.memo.position = Position(0));
            self.copied = None;
        }
    }

    /// Takes any stream's frames, in any order.
    pub(super) fn notice(&mut self, frame: &Frame) {
        if frame.is_sweep() {
            self.coverage.exclude(frame.stream, frame.span());
            self.copied = None;
        }
        for (id, memo) in Memo::all_in(frame) {
            match memo {
                _ if id.is_within(&self.finished) => {}
                Memo::Padding => {}
                Memo::Again { branch, after_s, purges } => {
                    let request = RequestId { branch, memo: id };
                    self.add(request, RepeatRequest { purges: purges.into(), after_s, memo: id })
                }
                Memo::Copied { request, after_s, purges } => {
                    self.add(request, RepeatRequest { purges: purges.into(), after_s, memo: id })
                }
                Memo::Repeated { request, at } => {
                    self.repeated.entry(request).or_insert(MemoId { position: at, ..id });
                }
                Memo::Waited { branch, since, seconds } => {
                    self.countdown.credit(branch, id.stream, since, seconds)
                }
            }
        }
    }

    fn add(&mut self, id: RequestId, request: RepeatRequest) {
        let after_s = request.after_s;
        let is_finished =
            id.memo.is_within(&self.finished) && self.coverage.includes(id) || self.witnessed.contains(&id);
        if !is_finished && self.waiting.insert(id, request).is_none() {
            self.countdown.add(id, after_s);
        }
    }

    pub fn submit(&mut self, ticket: u64, branch: u16, purges: &[Purge], after_s: u16) {
        let mut places = purges.chunks(MAX_MEMO_PURGES).enumerate().map(|(part, purges)| {
            if part > 0 {
                self.unsealed.end_frame();
            }
            self.unsealed.push(&Memo::Again {
                branch,
                after_s,
                purges: purges.iter().map(|it| it.to_bytes()).collect(),
            })
        });
        let first = places.next().expect("a request has purges");
        self.tickets.push((ticket, first, places.fold(first, |_, next| next).0));
    }

    /// For a tick at which the intake takes no purges.
    pub(super) fn refuse(&mut self, refusal: Refusal, settle: &mut impl FnMut(u64, SaveResult)) {
        (self.unsealed, self.abreast_since, self.stretch) = Default::default();
        self.tickets.drain(..).for_each(|(ticket, ..)| settle(ticket, Err(refusal)));
    }

    pub(super) fn tick(
        &mut self,
        now: Time,
        framer: &mut Framer,
        quorum: &Quorum,
        discarded: &Positions,
        horizon: Horizon,
    ) {
        let is_confirmed = quorum.confirmed_as_of(now).is_some_and(|at| now - at < INTAKE_UNHEARD_AFTER);
        self.abreast_since = self.abreast_since.or(Some(now)).filter(|_| is_confirmed && self.has_read_log());
        if let Some(abreast_since) = self.abreast_since {
            self.countdown.begin(now);
            while let Some(request) = self.countdown.pop(now, horizon) {
                self.due[usize::from(request.memo.stream)].push_back((now, request));
            }
            self.note_saved(now, framer);
            self.send_due(now, abreast_since, framer, quorum);
            self.copy_dropped(discarded, framer, quorum.index());
            self.note_time(now, framer, quorum.index(), horizon);
        }
        let Position(start) = framer.seal_memos(now, self.unsealed.take());
        for (ticket, (first, index), last) in self.tickets.drain(..) {
            let frames = (last - first + 1) as u8 | PurgeId::TWICE;
            framer.hold(now, ticket, framer.id(Position(start + last), frames, index), 0);
        }
    }

    /// An empty frame may yet cover a repeat that no majority has, so only a saved one is noted.
    fn note_saved(&mut self, now: Time, framer: &Framer) {
        for (at, requests) in self.sent.extract_if(.., |(at, _)| framer.outcome(*at).is_some()) {
            for request in requests {
                match framer.outcome(at) {
                    Some(true) => _ = self.unsealed.push(&Memo::Repeated { request, at }),
                    _ => self.due[usize::from(request.memo.stream)].push_back((now, request)),
                }
            }
        }
    }

    fn send_due(&mut self, now: Time, abreast_since: Time, framer: &mut Framer, quorum: &Quorum) {
        let (mut requests, mut purges) = (Vec::new(), Vec::new());
        for (stream, due) in (0..).zip(&mut self.due).filter(|(_, due)| !due.is_empty()) {
            let goes_first = |index: u8| index.wrapping_sub(stream) < quorum.index().wrapping_sub(stream);
            let rank = quorum.in_touch(now).filter(|peer| peer.recovered && goes_first(peer.index)).count();
            let has_turn = |ended: Time| now - ended.max(abreast_since) >= REPEAT_TURN * rank as u32;
            while let Some((_, request)) =
                due.pop_front_if(|it| purges.len() < PURGES_PER_TICK && has_turn(it.0))
            {
                if let Some(waiting) =
                    self.waiting.get(&request).filter(|_| !self.repeated.contains_key(&request))
                {
                    purges.extend(waiting.purges.iter().copied().map(Purge::from_bytes));
                    requests.push(request);
                }
            }
        }
        if !purges.is_empty() {
            self.sent.push((framer.append(&purges).position, requests));
        }
    }

    /// A start knows only the requests that are in the logs.
    fn copy_dropped(&mut self, discarded: &Positions, framer: &Framer, own: u8) {
        if self.copied.as_ref().is_some_and(|copied| copied.covers(discarded)) {
            return;
        }
        let mut room = PURGES_PER_TICK;
        for (&request, RepeatRequest { purges, after_s, memo }) in &mut self.waiting {
            let is_dropped = memo.is_within(discarded) || memo.is_among(&self.coverage.unread);
            if is_dropped && !self.repeated.contains_key(&request) {
                let Some(left) = room.checked_sub(purges.len()) else { return };
                self.unsealed.push(&Memo::Copied { request, after_s: *after_s, purges: purges.to_vec() });
                (room, *memo) = (left, MemoId { stream: own, position: framer.next_position(), index: 0 });
            }
        }
        self.copied = Some(discarded.clone());
    }

    /// Lets an intake that starts later go on with this one's waits, and not begin them again.
    fn note_time(&mut self, now: Time, framer: &Framer, own: u8, horizon: Horizon) {
        if let Some((_, since, branches)) = self.stretch.take_if(|it| it.0 < horizon(REPEAT_MEMO_INTERVAL)) {
            let seconds = REPEAT_MEMO_INTERVAL.as_secs() as u16;
            for branch in branches {
                self.unsealed.push(&Memo::Waited { branch, since, seconds });
            }
        }
        if self.stretch.is_none() {
            let sealed = framer.next_position().previous();
            let branches = Vec::from_iter(self.branches_waiting(own, sealed));
            self.stretch = (!branches.is_empty()).then_some((now, sealed, branches));
        }
    }

    /// The branches on which a request waits in that stream, up to that position.
    fn branches_waiting(&self, stream: u8, through: Position) -> impl Iterator<Item = u16> {
        let first_from = |branch| {
            let start = *RequestId::all_through(branch, 0, Position(0)).start();
            self.waiting.range(start..).next().map(|(id, _)| id.branch)
        };
        std::iter::successors(first_from(0), move |branch| first_from(branch.checked_add(1)?)).filter(
            move |&branch| {
                self.waiting.range(RequestId::all_through(branch, stream, through)).next().is_some()
            },
        )
    }

    /// Forgets the requests whose repeats are `done`.
    pub(super) fn review(&mut self, now: Time, synced: &Positions, done: &Positions) {
        if now < self.next_review {
            return;
        }
        self.next_review = now + REPEAT_REVIEW_INTERVAL;
        // `synced` passes over what the logs have dropped, so it counts only once the copies of that are in.
        let read = if self.abreast_since.is_some() { synced } else { &self.finished };
        self.repeated.retain(|request, repeat| {
            self.countdown.forget(request);
            let is_over = repeat.is_within(done)
                && (self.waiting.remove(request).is_some() || request.memo.is_within(read));
            if is_over && !self.coverage.includes(*request) && self.witnessed.len() < MAX_WITNESSED {
                self.witnessed.insert(*request);
            }
            if is_over && !repeat.is_within(&self.forgotten) {
                if self.past.back().is_none_or(|&(at, ..)| now - at >= REPEAT_STEP) {
                    self.past.push_back((now, self.finished.clone(), self.forgotten.clone()));
                    self.past.drain(..self.past.len().saturating_sub(MAX_PAST));
                }
                self.forgotten[usize::from(repeat.stream)] = repeat.position;
            }
            !is_over
        });
        if !self.later.back().unwrap_or(&self.finished).covers(read) {
            self.later.push_back(read.clone());
        }
        while let Some(next) = self.later.front()
            && !(0..)
                .zip(next.iter())
                .any(|(stream, &through)| self.branches_waiting(stream, through).next().is_some())
        {
            self.finished.raise_to(next);
            self.later.pop_front();
        }
    }

    /// Once the repeat that this ID asked for is done by leases, positions within which it lies.
    pub fn bound(&self, id: PurgeId, synced: &Positions) -> Option<&Positions> {
        if !id.has_repeat() || RequestId::all_of(id).any(|it| self.waiting.contains_key(&it)) {
            return None;
        }
        if !RequestId::all_of(id).all(|it| self.coverage.includes(it)) {
            return RequestId::all_of(id).all(|it| self.witnessed.contains(&it)).then_some(&self.forgotten);
        }
        id.is_within(if self.abreast_since.is_some() { synced } else { &self.finished }).then(|| {
            let first = self.past.partition_point(|(_, finished, _)| !id.is_within(finished));
            self.past.get(first).map_or(&self.forgotten, |(.., forgotten)| forgotten)
        })
    }
}
