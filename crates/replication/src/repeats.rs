//! Sends purges a second time, after a wait that their publisher chose.
//!
//! A request is a memo in a frame, so every intake has it, and it survives what a purge does. Each intake times every
//! request. The one that took it sends the purges, and any other does if its turn comes and no memo says that they went.
//!
//! Invariant: a request stays in `waiting`, and in the log, until a memo or a peer says that a repeat of it is saved.
//! The intake writes a copy if the log is soon to drop its frame, a later frame covers it, or a stream forks.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use larkspur_base::timing::{
    INTAKE_UNHEARD_AFTER, REPEAT_MEMO_INTERVAL, REPEAT_REVIEW_INTERVAL, REPEAT_STEP, REPEAT_TURN,
};
use larkspur_frame::Frame;
use larkspur_types::position::{MAX_INTAKES, Position, Positions};
use larkspur_types::span::{Span, SpanSet};
use larkspur_types::{Purge, Time};
use larkspur_wire::StreamEndings;

use crate::copier::EndingsCopier;
use crate::countdown::{Countdown, Horizon};
use crate::coverage::{Coverage, Witnessed};
use crate::disk::{Marks, Read, Stored};
use crate::endings::KnownEndings;
use crate::framer::Framer;
use crate::memo::{MAX_MEMO_PURGES, Memo, MemoId, Memos, RequestId};
use crate::quorum::Quorum;
use crate::recall::LogRecall;
use crate::request::{PurgeId, Refusal, SaveResult};
use crate::second_sweeps::{self, Words};
use crate::turns::RepeatTurns;
use crate::waiting::{RepeatRequest, WaitingRepeats, ends};

/// 100,000 a second, so that what fell due in an outage does not crowd out fresh purges.
const PURGES_PER_TICK: usize = 2000;
/// At one for each step, they outlast the longest time for which a publisher may serve stale.
const MAX_PAST: usize = 12_000;
/// In one tick.
const MAX_DOUBTS: usize = 64;
/// An intake that is still copying a long log keeps only so many saved repeats until they are done.
const MAX_REPEATED_UNTIL_ABREAST: usize = 20_000;

/// A request that has yet to be sealed.
struct Ticket {
    number: u64,
    account: u64,
    /// The frame and index of its first memo among the unsealed, and the frame of its last.
    first: (u64, u8),
    last: u64,
}

#[derive(Default)]
pub struct Repeats {
    pub(super) recall: LogRecall,
    /// See [`crate::Marks::repeated`].
    finished: Positions,
    /// What was synced at later times. One of these becomes `finished`, so that a start which reads a request also
    /// reads the memo of its repeat, in whichever stream that is.
    later: VecDeque<Positions>,
    next_review: Time,
    waiting: WaitingRepeats,
    /// Requests that the log held above a gap at the start, and how far it now reaches without one. `finished` cannot
    /// pass a dead intake's gap, so each start would take those for news. Any that was acknowledged is soon reached.
    stranded: Vec<(RequestId, RepeatRequest)>,
    reached: Positions,
    /// The log has dropped these, or is soon to.
    expiring: Positions,
    /// Whether each request that is at risk has a later copy.
    is_all_copied: bool,
    /// A request outside it may be known only to intakes that are away.
    pub(super) coverage: Coverage,
    witnessed: Witnessed,
    pub(super) endings: KnownEndings,
    /// The IDs outside all three whose receipts have just been wanted.
    pub(super) doubts: RefCell<BTreeSet<PurgeId>>,
    /// See [`crate::Marks::has_lost_log`].
    pub(super) has_lost_log: bool,
    words: Words,
    countdown: Countdown,
    /// For each stream, the requests whose waits have ended, and when.
    due: [VecDeque<(Time, RequestId)>; MAX_INTAKES],
    /// Those that it falls to this intake to send.
    turns: RepeatTurns,
    /// Sent by this intake, and not yet saved.
    sent: Vec<(Position, Vec<RequestId>)>,
    /// Where each request's repeat was saved, and whether the request has been read.
    repeated: BTreeMap<RequestId, (MemoId, bool)>,
    /// Every repeat that has been forgotten, by this process or an earlier one, lies within this.
    forgotten: Positions,
    /// `finished` and `forgotten` as they were at some times, so that later repeats do not hold up an old one's receipt.
    past: VecDeque<(Time, Positions, Positions)>,
    unsealed: Memos,
    tickets: Vec<Ticket>,
    /// Of the requests that were sealed at the last tick.
    accounts: BTreeMap<RequestId, u64>,
    /// Since when it has had every memo that the others had saved, and what it had synced then.
    abreast: Option<(Time, Positions)>,
    /// When the stretch began that the next [`Memo::Waited`] counts, the last frame before that, and whose requests waited.
    stretch: Option<(Time, Position, Vec<u64>)>,
    /// When the stretch began that the next [`Memo::Watched`] counts, and the last requests that waited then.
    watch: Option<(Time, Vec<RequestId>)>,
}

impl Repeats {
    pub(super) fn new(stored: &Stored) -> Self {
        let held: Positions = stored.held.iter().map(SpanSet::prefix).collect();
        let finished = if stored.marks.repeated.is_empty() { &held } else { &stored.marks.repeated };
        // The repeat of a finished request can lie anywhere in the log.
        let mut forgotten = stored.once_held.clone();
        forgotten.raise_to(&held);
        let mut repeats = Self {
            recall: LogRecall::new(stored, finished),
            finished: finished.clone(),
            reached: held.clone(),
            coverage: Coverage::new(&stored.marks),
            endings: KnownEndings(stored.marks.endings.clone()),
            has_lost_log: stored.marks.has_lost_log || !held.covers(&stored.once_held),
            expiring: stored.marks.discarded.clone(),
            forgotten,
            ..Self::default()
        };
        repeats.exclude_holes();
        repeats
    }

    pub(super) fn finished(&self) -> &Positions {
        &self.finished
    }

    /// How far the log may drop each stream. What has yet to be read or mended may hold any request.
    pub(super) fn unneeded(&self) -> Positions {
        let mut unneeded = Marks::before(&Vec::from_iter(self.recall.holes()), self.waiting.unneeded());
        if !self.recall.walk.is_over() {
            unneeded.lower_to(&self.finished);
        }
        unneeded
    }

    pub fn take_read(&mut self) -> Option<Read> {
        self.recall.walk.take_read()
    }

    /// Returns whether the read was its own.
    pub(super) fn handle_read(&mut self, read: Read, frames: &[Frame]) -> bool {
        let Some(frames) = self.recall.walk.handle_read(read, frames) else { return false };
        frames.for_each(|frame| self.notice_stored(frame));
        self.exclude_holes();
        true
    }

    /// Takes a frame from the log, or one that a peer has supplied in place of a damaged one.
    pub(super) fn notice_stored(&mut self, frame: &Frame) {
        self.recall.see(frame);
        let is_stranded = frame.position > self.reached[usize::from(frame.stream)];
        self.read(frame, if is_stranded { Self::strand } else { Self::add });
    }

    fn strand(&mut self, id: RequestId, request: RepeatRequest) {
        self.stranded.push((id, request));
    }

    /// Call it as soon as the log reaches further, so that no receipt passes over a stranded request.
    pub(super) fn notice_synced(&mut self, synced: &Positions) {
        self.reached.raise_to(synced);
        for (id, request) in
            Vec::from_iter(self.stranded.extract_if(.., |(_, it)| it.place.is_within(synced)))
        {
            self.add(id, request);
        }
    }

    fn exclude_holes(&mut self) {
        self.recall.holes().for_each(|(stream, hole)| self.coverage.exclude(stream, hole));
    }

    /// The log is to count these as held, though it has had them only as far as `synced`.
    pub(super) fn notice_given_up(&mut self, synced: &Positions, given_up: &Positions) {
        for (stream, &through) in given_up.iter().enumerate() {
            self.coverage.exclude(stream as u8, Span { after: synced[stream], through });
        }
    }

    pub fn notice_expiring(&mut self, expiring: &Positions) {
        self.is_all_copied &= self.expiring.covers(expiring);
        self.expiring.raise_to(expiring);
    }

    pub(super) fn follow_branches(&mut self, quorum: &Quorum) {
        if self.coverage.follow(quorum.fences(), quorum.synced()) {
            self.waiting.notice_fork();
            self.endings.notice_fork();
            self.is_all_copied = false;
        }
    }

    /// Takes any stream's frames, in any order.
    pub(super) fn notice(&mut self, frame: &Frame) {
        self.read(frame, Self::add);
    }

    fn read(&mut self, frame: &Frame, take: fn(&mut Self, RequestId, RepeatRequest)) {
        // If a request among the positions that it covers has an ID, the logs that had it are lost or away.
        if frame.skipped > 0 {
            self.coverage.exclude(frame.stream, Span { through: frame.position.previous(), ..frame.span() });
            self.is_all_copied = false;
        }
        if frame.position <= self.finished[usize::from(frame.stream)] {
            return;
        }
        if frame.is_sweep() {
            second_sweeps::requests(frame).for_each(|(id, request)| take(self, id, request));
        }
        for (place, memo) in Memo::all_in(frame) {
            match memo {
                Memo::Padding => {}
                Memo::Again { branch, after_s, purges } => {
                    let id = RequestId { branch, memo: place };
                    let request = self.request(id, place, after_s, purges);
                    take(self, id, request)
                }
                Memo::Copied { request: id, after_s, purges } => {
                    let request = self.request(id, place, after_s, purges);
                    take(self, id, request)
                }
                Memo::Repeated { request, at } => {
                    let repeat = MemoId { position: at, ..place };
                    self.repeated.entry(request).or_insert((repeat, false)).1 |= self.waiting.remove(request);
                    self.countdown.forget(request);
                }
                Memo::Waited { branch, since, seconds } => {
                    let last = *RequestId::all_through(branch, place.stream, since).end();
                    self.countdown.credit(last, place, seconds)
                }
                Memo::Watched { last, seconds } => self.countdown.credit(last, place, seconds),
                Memo::Intact { sweep, voters } => _ = self.words.hear(sweep, voters, place.stream),
            }
        }
    }

    fn request(
        &mut self,
        id: RequestId,
        place: MemoId,
        after_s: u16,
        purges: Vec<[u8; Purge::BYTES]>,
    ) -> RepeatRequest {
        // Only the process that took a request knows whose it is. At any other, small ones take turns with large ones.
        let account = self.accounts.remove(&id).unwrap_or(purges.len().next_power_of_two() as u64);
        RepeatRequest { purges: purges.into(), after_s, account, place }
    }

    fn add(&mut self, id: RequestId, request: RepeatRequest) {
        let after_s = request.after_s;
        let is_finished =
            id.memo.is_within(&self.finished) && self.coverage.includes(id) || self.has_word(id);
        if let Some((_, is_read)) = self.repeated.get_mut(&id) {
            *is_read = true;
        } else if !is_finished && self.waiting.add(id, request) {
            self.countdown.add(id, after_s);
            let place = self.waiting.get(id).map(|request| request.place);
            self.is_all_copied &= !place.is_some_and(at_risk(&self.expiring, &self.coverage));
        }
    }

    /// Whether it knows that the repeat is saved, though it may not have read the request.
    fn has_word(&self, request: RequestId) -> bool {
        self.witnessed.contains(request) || self.endings.is_repeated(request)
    }

    pub fn submit(&mut self, (number, account): (u64, u64), branch: u64, purges: &[Purge], after_s: u16) {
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
        self.tickets.push(Ticket { number, account, first, last: places.fold(first, |_, next| next).0 });
    }

    /// For a tick at which the intake takes no purges.
    pub(super) fn refuse(&mut self, refusal: Refusal, settle: &mut impl FnMut(u64, SaveResult)) {
        (self.unsealed, self.abreast, self.stretch, self.watch) = Default::default();
        self.tickets.drain(..).for_each(|ticket| settle(ticket.number, Err(refusal)));
        // Another intake may come to go first.
        while let Some(request) = self.turns.pop() {
            self.due[usize::from(request.memo.stream)].push_front((Time::ZERO, request));
        }
    }

    pub(super) fn tick(
        &mut self,
        now: Time,
        framer: &mut Framer,
        quorum: &Quorum,
        horizon: Horizon,
        copier: &EndingsCopier,
    ) {
        let is_confirmed = quorum.confirmed_as_of(now).is_some_and(|at| now - at < INTAKE_UNHEARD_AFTER);
        if is_confirmed && self.recall.walk.is_over() && !copier.is_awaited() {
            let abreast_since = self.abreast.get_or_insert_with(|| (now, quorum.synced().clone())).0;
            self.copy_at_risk();
            self.answer_sweeps(now, framer, quorum);
            self.countdown.begin(now);
            while let Some(request) = self.countdown.pop(now, horizon, |it| self.waiting.get(it).is_some()) {
                self.due[usize::from(request.memo.stream)].push_back((now, request));
            }
            self.note_saved(now, framer);
            self.take_turns(now, abreast_since, quorum);
            self.send(framer);
            self.note_time(now, framer, quorum.index(), horizon);
            self.note_others_time(now, quorum.index(), horizon);
        } else {
            self.abreast = None;
        }
        let Position(start) = framer.seal_memos(now, self.unsealed.take());
        self.accounts.clear();
        for Ticket { number, account, first: (first, index), last } in self.tickets.drain(..) {
            let id = framer.id(Position(start + last), (last - first + 1) as u8 | PurgeId::TWICE, index);
            self.accounts.extend(RequestId::all_of(id).map(|request| (request, account)));
            framer.hold(now, number, id, 0);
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

    /// Takes on the due requests that the intakes before it have left.
    fn take_turns(&mut self, now: Time, abreast_since: Time, quorum: &Quorum) {
        for (stream, due) in (0..).zip(&mut self.due).filter(|(_, due)| !due.is_empty()) {
            let goes_first = |index: u8| index.wrapping_sub(stream) < quorum.index().wrapping_sub(stream);
            let rank = quorum.in_touch(now).filter(|peer| peer.recovered && goes_first(peer.index)).count();
            let has_turn = |ended: Time| now - ended.max(abreast_since) >= REPEAT_TURN * rank as u32;
            while let Some((_, id)) = due.pop_front_if(|it| has_turn(it.0)) {
                if let Some(request) = self.waiting.get(id) {
                    self.turns.push(request.account, id);
                }
            }
        }
    }

    fn send(&mut self, framer: &mut Framer) {
        let (mut requests, mut purges) = (Vec::new(), Vec::new());
        while purges.len() < PURGES_PER_TICK
            && let Some(id) = self.turns.pop()
        {
            if let Some(request) = self.waiting.get(id).filter(|_| !self.words.waive(id)) {
                purges.extend(request.purges.iter().copied().map(Purge::from_bytes));
                requests.push(id);
            }
        }
        if !purges.is_empty() {
            self.sent.push((framer.append(&purges).position, requests));
        }
    }

    fn copy_at_risk(&mut self) {
        let (is_at_risk, write) = (at_risk(&self.expiring, &self.coverage), |it| _ = self.unsealed.push(&it));
        self.is_all_copied = self.is_all_copied || self.waiting.copy(PURGES_PER_TICK, is_at_risk, write);
    }

    /// Gives its word for each sweep, once a majority has all that it came back with, and notes the sweeps that are waived.
    fn answer_sweeps(&mut self, now: Time, framer: &Framer, quorum: &Quorum) {
        let voters = quorum.voters();
        if self.waiting.sweeps.is_empty() {
            // Whatever it lost, it has again once it has all that every other voter has.
            let has_copied = |peer: &&larkspur_wire::Report| peer.recovered && peer.is_caught_up;
            let peers = quorum.in_touch(now).filter(has_copied).map(|peer| peer.index);
            self.has_lost_log &= voters.among(peers.chain([quorum.index()])) < voters.count();
            return;
        }
        let has_handed_over = self.is_all_copied
            && !self.has_lost_log
            && self.recall.holes().next().is_none()
            && self.abreast.as_ref().is_some_and(|(_, synced)| quorum.saved().covers(synced));
        for &request in &self.waiting.sweeps {
            if self.words.waive(request) {
                self.unsealed.push(&Memo::Repeated { request, at: framer.saved() });
            } else if has_handed_over && self.words.hear(request, voters, quorum.index()) {
                self.unsealed.push(&Memo::Intact { sweep: request, voters });
            }
        }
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
            let firsts = self.waiting.ends().map(|[first, _]| first);
            let own = firsts.filter(|first| first.memo.stream == own && first.memo.position <= sealed);
            let branches = Vec::from_iter(own.map(|first| first.branch));
            self.stretch = (!branches.is_empty()).then_some((now, sealed, branches));
        }
    }

    /// The same for other intakes' requests, and less often, since it matters only if those intakes die.
    fn note_others_time(&mut self, now: Time, own: u8, horizon: Horizon) {
        if let Some((_, lasts)) = self.watch.take_if(|it| it.0 < horizon(REPEAT_STEP)) {
            for last in lasts {
                self.unsealed.push(&Memo::Watched { last, seconds: REPEAT_STEP.as_secs() as u16 });
            }
        }
        if self.watch.is_none() {
            let lasts = self.waiting.ends().map(|[_, last]| last);
            let lasts = Vec::from_iter(lasts.filter(|last| last.memo.stream != own));
            self.watch = (!lasts.is_empty()).then_some((now, lasts));
        }
    }

    /// Forgets the requests whose repeats are `done`.
    pub(super) fn review(&mut self, now: Time, synced: &Positions, done: &Positions) {
        self.is_all_copied &= !self.waiting.move_to_copies(synced, at_risk(&self.expiring, &self.coverage));
        if now < self.next_review {
            return;
        }
        self.next_review = now + REPEAT_REVIEW_INTERVAL;
        // `synced` passes over what the logs have dropped, so it counts only once the copies of that are in.
        let read = if self.abreast.is_some() { synced } else { &self.finished };
        // A receipt waits for `forgotten` to be done, so forgetting early can only delay one.
        let is_swamped = self.abreast.is_none() && self.repeated.len() > MAX_REPEATED_UNTIL_ABREAST;
        self.repeated.retain(|&request, &mut (repeat, is_read)| {
            if !(repeat.is_within(done) || is_swamped && is_read) {
                return true;
            }
            if !self.coverage.includes(request) {
                self.witnessed.insert(request);
            } else if !is_read && !request.memo.is_within(read) {
                return true;
            }
            if !repeat.is_within(&self.forgotten) {
                note_past(&mut self.past, now, [&self.finished, &self.forgotten]);
                self.forgotten[usize::from(repeat.stream)] = repeat.position;
            }
            false
        });
        if !self.later.back().unwrap_or(&self.finished).covers(read) {
            self.later.push_back(read.clone());
        }
        // A hole that may yet be mended can hold a request too.
        let mut limit = Marks::before(&Vec::from_iter(self.recall.holes()), self.waiting.unneeded());
        for [RequestId { memo, .. }, _] in self.waiting.ends().chain(ends(&self.repeated)) {
            let limit = &mut limit[usize::from(memo.stream)];
            *limit = memo.position.previous().min(*limit);
        }
        // The next process takes what is synced for `forgotten`.
        while let Some(next) =
            self.later.pop_front_if(|next| limit.covers(next) && synced.covers(&self.forgotten))
        {
            self.finished.raise_to(&next);
        }
    }

    /// Takes another intake's word that the repeat is saved, within `bound`.
    pub(super) fn take_word(&mut self, id: PurgeId, bound: &Positions) {
        RequestId::all_of(id).for_each(|request| self.witnessed.insert(request));
        self.forgotten.raise_to(bound);
    }

    /// The spans of a stream in which it has read every request and none is open, and a bound for their repeats.
    pub(super) fn repeated_spans(&self, stream: u8, synced: &Positions) -> (Vec<(u64, Span)>, &Positions) {
        let read = if self.abreast.is_some() { synced } else { &self.finished };
        let open = self.waiting.ends().chain(ends(&self.repeated)).map(|[first, _]| first.memo);
        let limits = open.filter(|memo| memo.stream == stream).map(|memo| memo.position.previous());
        (self.coverage.spans(stream, limits.fold(read[usize::from(stream)], Position::min)), &self.forgotten)
    }

    /// Takes another intake's, and drops the requests that they show to be finished. Those repeats lie within `bound`.
    pub(super) fn take_endings(
        &mut self,
        now: Time,
        stream: u8,
        endings: StreamEndings,
        bound: Option<&Positions>,
    ) {
        self.endings.add(stream, endings);
        if let Some(bound) = bound.filter(|bound| !self.forgotten.covers(bound)) {
            note_past(&mut self.past, now, [&self.finished, &self.forgotten]);
            self.forgotten.raise_to(bound);
        }
        for request in Vec::from_iter(self.waiting.ids().filter(|&it| self.endings.is_repeated(it))) {
            self.waiting.remove(request);
            self.countdown.forget(request);
        }
    }

    /// Once the repeat that this ID asked for is saved, positions within which it lies. If only other intakes can know,
    /// they are asked at the next tick.
    pub fn bound(&self, id: PurgeId, synced: &Positions) -> Option<&Positions> {
        let (bound, mut doubts) = (self.known_bound(id, synced), self.doubts.borrow_mut());
        let is_unknown = |it| !self.coverage.includes(it) && self.waiting.get(it).is_none();
        if bound.is_none()
            && id.has_repeat()
            && doubts.len() < MAX_DOUBTS
            && RequestId::all_of(id).any(is_unknown)
        {
            doubts.insert(id);
        }
        bound
    }

    pub(super) fn known_bound(&self, id: PurgeId, synced: &Positions) -> Option<&Positions> {
        let is_open = |it| self.waiting.get(it).is_some() || self.repeated.contains_key(&it);
        if !id.has_repeat() || RequestId::all_of(id).any(is_open) {
            return None;
        }
        let read = if self.abreast.is_some() { synced } else { &self.finished };
        let has_read = |it: RequestId| self.coverage.includes(it) && it.memo.is_within(read);
        if !RequestId::all_of(id).all(has_read) {
            let is_over = |it| has_read(it) || self.has_word(it);
            return RequestId::all_of(id).all(is_over).then_some(&self.forgotten);
        }
        let first = self.past.partition_point(|(_, finished, _)| !id.is_within(finished));
        Some(self.past.get(first).map_or(&self.forgotten, |(.., forgotten)| forgotten))
    }
}

/// Call it before `forgotten` rises.
fn note_past(
    past: &mut VecDeque<(Time, Positions, Positions)>,
    now: Time,
    [finished, forgotten]: [&Positions; 2],
) {
    if past.back().is_none_or(|&(at, ..)| now - at >= REPEAT_STEP) {
        past.push_back((now, finished.clone(), forgotten.clone()));
        past.drain(..past.len().saturating_sub(MAX_PAST));
    }
}

/// Whether an intake on a new disk might not get a memo in that place.
fn at_risk(expiring: &Positions, coverage: &Coverage) -> impl Fn(MemoId) -> bool {
    |place| place.is_within(expiring) || place.is_among(&coverage.unread)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_intake_that_copies_a_long_log_keeps_few_of_its_finished_requests() {
        let (mut repeats, mut memos) = (Repeats::new(&Stored::empty(1)), Memos::default());
        for number in 1..=3 * MAX_REPEATED_UNTIL_ABREAST as u64 {
            let position = Position::new(1, number);
            let request = RequestId { branch: 0, memo: MemoId { stream: 0, position, index: 0 } };
            memos.push(&Memo::Again { branch: 0, after_s: 1, purges: vec![[2; Purge::BYTES]] });
            memos.push(&Memo::Repeated { request, at: position });
            for payload in memos.take() {
                repeats.notice(&Frame {
                    stream: 0,
                    position,
                    skipped: 0,
                    stamp_us: 0,
                    payload: payload.into(),
                });
            }
            // Nothing is done for it until it has recovered.
            let now = Time::ZERO + REPEAT_REVIEW_INTERVAL * (number / 1000) as u32;
            repeats.review(now, &Positions::from_iter([position]), &Positions::default());
            assert!(repeats.repeated.len() <= MAX_REPEATED_UNTIL_ABREAST + 1000);
        }
        assert_eq!(repeats.waiting.ends().count(), 0);
    }
}
