//! Catch-up beyond the frame buffer, as the download of a file.
//!
//! The file is the intakes' logs, in chunks that are named by position, and [`larkspur_catch_up`] decides who fetches
//! each from whom. All the work on them is the [`ChunkWorker`]'s, which has a thread of its own below the protocol's.
//! The node only decides when it is behind, in
//! its [`CatchUpBacklog`], shows the worker what it holds, and takes note of what has come.

mod backlog;
mod brief;
mod chunk;
mod retention;
mod signatures;
mod worker;

use std::collections::VecDeque;
use std::time::Duration;

use larkspur_base::timing::{ACCOUNT_INTERVAL, FROZEN_AFTER};
use larkspur_base::{Config, Event, Events};
pub(crate) use larkspur_catch_up::Surroundings;
use larkspur_catch_up::{CHUNKS_KEPT_FOR, ChunkName, NodeView, StreamView, VIEW_INTERVAL};
use larkspur_frame::Frame;
use larkspur_frame::trailer::Tip;
use larkspur_replication::Read;
use larkspur_streams::{Stream, Streams};
use larkspur_types::Time;
use larkspur_types::position::{MAX_INTAKES, Position, Positions};
use larkspur_wire::Context;

use backlog::CatchUpBacklog;
pub(crate) use brief::ArrivedChunk;
pub use brief::{Brief, Note};
use brief::{FromWorker, ToWorker, WorkerRound, WorkerTally};
pub(crate) use chunk::CheckedChunk;
pub(crate) use signatures::Evidence;
pub use worker::ChunkWorker;

pub(crate) struct CatchUp {
    backlog: CatchUpBacklog,
    /// On an intake: its log has dropped the frames up to here.
    discarded: Option<Positions>,
    /// No log has any frame up to here.
    gone: Positions,
    /// The worker leaves the frames up to here for the node to apply.
    pub reserved: Positions,
    /// While set, the worker orders nothing. An intake has no room for more frames than its disk takes.
    pub is_paused: bool,
    /// Chunks whose frames the node must take one by one. It takes one in each turn, so that no fresh frame waits long.
    /// The next round waits for them all, since its view must show them.
    pub unsifted: VecDeque<CheckedChunk>,
    briefs: VecDeque<Brief>,
    /// When the last round began, and what the push has sent since.
    round_began: Time,
    pushed_bytes: usize,
    spare_bytes_per_s: Option<u32>,
    awaits_tally: bool,
    is_worker_busy: bool,
    worker_bytes: usize,
    /// While the worker wants chunks: when it last gave an account or began, and whether it has given one.
    accounted: Option<(Time, bool)>,
    is_reading: bool,
    /// How far the last view let the worker apply each stream, and how far it may be doing so.
    allowed: [Position; MAX_INTAKES],
    applying: [Position; MAX_INTAKES],
    log_reads: VecDeque<Read>,
    /// The names for which the log is being read.
    reading: Vec<ChunkName>,
    /// A chunk that the log could not supply, and those that peers have sent in place of such since the last tick.
    unreadable: Option<ChunkName>,
    replacements: Vec<CheckedChunk>,
}

impl CatchUp {
    /// Only an intake has a log, which has `discarded` the frames up to there.
    pub fn new(config: &Config, discarded: Option<Positions>) -> Self {
        Self {
            backlog: CatchUpBacklog::default(),
            discarded,
            gone: Positions::zero(config.intakes.len()),
            reserved: Positions::default(),
            is_paused: false,
            unsifted: VecDeque::new(),
            briefs: VecDeque::new(),
            round_began: Time::ZERO,
            pushed_bytes: 0,
            spare_bytes_per_s: None,
            awaits_tally: false,
            is_worker_busy: false,
            worker_bytes: 0,
            accounted: None,
            is_reading: false,
            allowed: Default::default(),
            applying: Default::default(),
            log_reads: VecDeque::new(),
            reading: Vec::new(),
            unreadable: None,
            replacements: Vec::new(),
        }
    }

    pub fn bytes(&self) -> usize {
        self.worker_bytes
    }

    pub fn backlog(&self) -> &CatchUpBacklog {
        &self.backlog
    }

    /// Whether it lacks more than pull repair should fetch. That stays so until it keeps up again.
    pub fn is_reading(&self) -> bool {
        self.is_reading
    }

    /// Some intake's log held these positions after `asked`.
    pub fn set_goal(&mut self, now: Time, asked: Time, goal: Positions) {
        self.backlog.set_goal(now, asked, goal);
    }

    /// So many other intakes are in touch with this one.
    pub fn notice_in_touch(&mut self, now: Time, intakes: usize) {
        self.backlog.notice_in_touch(now, intakes);
    }

    /// On a server: chunks have brought so many frames since it started.
    pub fn notice_fetched(&mut self, frames: u64) {
        self.backlog.repair_wait.fetched = Some(frames);
    }

    /// Begins or ends catching up.
    pub fn review(&mut self, now: Time, streams: &Streams, events: &mut Events) {
        if let Some(event) = self.backlog.review(now, streams) {
            events.emit(now, event);
        }
        if self.backlog.target().is_none() || self.backlog.keeps_up() {
            self.is_reading = false;
        } else if self.backlog.is_long() {
            self.is_reading = true;
        }
    }

    /// How far a server must skip, if no log has what it lacks.
    pub fn last_resort(&self, streams: &Streams) -> Option<Positions> {
        let target = self.backlog.target()?;
        let mut lost = self.gone.clone();
        lost.lower_to(target);
        (!streams.covers(&lost)).then(|| target.clone())
    }

    /// This intake's log has dropped everything up to here.
    pub fn notice_discarded(&mut self, through: &Positions) {
        if let Some(discarded) = &mut self.discarded {
            discarded.raise_to(through);
        }
    }

    pub fn discarded(&self) -> Option<&Positions> {
        self.discarded.as_ref()
    }

    /// No log has any frame up to here.
    pub fn notice_gone(&mut self, through: Positions) {
        self.gone = through;
    }

    /// The push shares the link with the worker, and comes first.
    pub fn notice_push(&mut self, bytes: usize, spare_bytes_per_s: Option<u32>) {
        self.pushed_bytes += bytes;
        self.spare_bytes_per_s = spare_bytes_per_s;
        self.backlog.has_thin_link = spare_bytes_per_s.is_some();
    }

    /// The node has yet to read what came in the last `lag`.
    pub fn notice_lag(&mut self, lag: Duration) {
        self.backlog.has_unread_input = lag > FROZEN_AFTER;
    }

    /// Frames up to here may take effect before the stream shows them as held.
    pub fn applying(&self, stream: u8) -> Position {
        self.applying[usize::from(stream)]
    }

    /// The node has entered a network, so the worker's round will have no tally, and it needs a view at once.
    pub fn restart_worker(&mut self) {
        (self.awaits_tally, self.is_worker_busy) = (false, true);
    }

    pub fn take_brief(&mut self) -> Option<Brief> {
        self.briefs.pop_front()
    }

    pub fn take_log_read(&mut self) -> Option<Read> {
        self.log_reads.pop_front()
    }

    pub fn take_unreadable(&mut self) -> Option<ChunkName> {
        self.unreadable.take()
    }

    pub fn replacement(&self, name: ChunkName) -> Option<&CheckedChunk> {
        self.replacements.iter().find(|chunk| chunk.names().contains(&name))
    }

    /// Returns a chunk that has come.
    pub fn handle_note(
        &mut self,
        now: Time,
        note: Note,
        streams: &Streams,
        cx: &mut Context,
    ) -> Option<ArrivedChunk> {
        match note.0 {
            FromWorker::Woken => self.is_worker_busy = true,
            _ if note.1 != (cx.outbox.network, cx.incarnation()) => {}
            FromWorker::Tally(tally) => self.handle_tally(now, tally, cx),
            FromWorker::Read(name) => self.read(name, streams),
            FromWorker::Unreadable(name) => self.unreadable = Some(name),
            FromWorker::Delivery(delivery) => {
                self.replacements.extend(delivery.mends_log.then(|| delivery.chunk.clone()));
                return Some(delivery);
            }
        }
        None
    }

    fn handle_tally(&mut self, now: Time, tally: WorkerTally, cx: &mut Context) {
        (self.awaits_tally, self.applying) = (false, self.allowed);
        (self.is_worker_busy, self.worker_bytes) = (tally.is_busy, tally.state_bytes);
        if let Some(gone) = tally.gone {
            self.gone.raise_to(&gone);
        }
        cx.counters.catch_up_bytes_sent += tally.bytes_sent;
        cx.counters.malformed_messages += tally.malformed_messages;
        let (since, has_given_one) = self.accounted.unwrap_or((now, false));
        let is_done = tally.account.wanted == 0;
        let is_due = if is_done { has_given_one } else { now - since >= ACCOUNT_INTERVAL };
        self.accounted = (!is_done).then_some(if is_due { (now, true) } else { (since, has_given_one) });
        if is_due {
            cx.events.emit(now, Event::CatchUpWentOn(tally.account));
        }
    }

    pub fn read(&mut self, name: ChunkName, streams: &Streams) {
        let is_in_log =
            self.discarded.as_ref().is_some_and(|it| it[usize::from(name.stream)] < name.position);
        // The history may hold only the end of a chunk that the log has whole.
        if is_in_log && streams.get(name.stream).buffer.floor() > name.whole().after {
            self.reading.push(name);
            self.log_reads.push_back(Read { stream: name.stream, span: name.whole() });
        } else {
            self.supply(name, Vec::new(), streams);
        }
    }

    pub fn handle_log_read(&mut self, read: Read, frames: Vec<Frame>, streams: &Streams) {
        let is_read = |name: &ChunkName| name.stream == read.stream && name.whole() == read.span;
        if let Some(place) = self.reading.iter().position(is_read) {
            let name = self.reading.remove(place);
            self.supply(name, frames, streams);
        }
    }

    /// Adds the frame buffer's frames, of which the newest may not be on the disk yet.
    fn supply(&mut self, name: ChunkName, mut frames: Vec<Frame>, streams: &Streams) {
        let Stream { buffer, signatures, .. } = streams.get(name.stream);
        frames.extend(buffer.overlapping(name.whole()).cloned());
        let signed = frames.iter().filter_map(|&Frame { position, .. }| {
            let tip = Tip { position, link: buffer.link(position)? };
            Some((tip, signatures.get(tip)?))
        });
        let signed = signed.collect();
        self.briefs.push_back(Brief(ToWorker::Frames(name, frames, signed)));
    }

    /// Call it on each tick. While nobody near is catching up, the worker only notes the round trips now and then.
    pub fn tick(
        &mut self,
        now: Time,
        around: impl FnOnce(&Config) -> Surroundings,
        streams: &Streams,
        cx: &Context,
    ) {
        self.replacements.clear();
        let (target, elapsed) = (self.backlog.target(), now - self.round_began);
        let interval = if target.is_some() || self.is_worker_busy { VIEW_INTERVAL } else { CHUNKS_KEPT_FOR };
        if self.awaits_tally || !self.unsifted.is_empty() || elapsed < interval {
            return;
        }
        let is_server = self.discarded.is_none();
        let is_wary = is_server && streams.is_wary(now);
        let show = |(index, stream): (u8, &Stream)| {
            let discarded = self.discarded.as_ref().map(|discarded| discarded[usize::from(index)]);
            StreamView {
                held: stream.held.clone(),
                floor: stream.buffer.floor().min(discarded.unwrap_or(Position(u64::MAX))),
                discarded,
                gone: self.gone[usize::from(index)],
            }
        };
        let view = NodeView {
            streams: streams.iter().map(show).collect(),
            target: target.filter(|_| !self.is_paused).cloned(),
            around: around(cx.config()),
            is_wary,
            is_urgent: self.backlog.is_urgent(now),
            spare_bytes_per_s: self.spare_bytes_per_s,
            pushed_bytes_per_s: (std::mem::take(&mut self.pushed_bytes) as f32 / elapsed.as_secs_f32())
                as u64,
        };
        // An intake saves each frame, and a wary server weighs each.
        let dater = |(index, stream): (u8, &Stream)| {
            (is_server && !is_wary && target.is_some())
                .then(|| stream.dater(self.reserved[usize::from(index)]))
                .filter(|dater| dater.through > stream.held.prefix())
        };
        let daters = Vec::from_iter(streams.iter().map(dater));
        for (index, dater) in daters.iter().enumerate() {
            self.allowed[index] = dater.as_ref().map_or(Position(0), |dater| dater.through);
            self.applying[index] = self.applying[index].max(self.allowed[index]);
        }
        let round = WorkerRound {
            network: cx.outbox.network,
            incarnation: cx.incarnation(),
            view,
            daters,
            credentials: cx.config().credentials.clone(),
        };
        self.round_began = (self.round_began + VIEW_INTERVAL).max(now - VIEW_INTERVAL / 2);
        self.awaits_tally = true;
        self.briefs.push_back(Brief(ToWorker::Round(Box::new(round))));
    }
}
