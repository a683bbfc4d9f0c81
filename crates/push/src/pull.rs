//! Pull repair: decides when a frame is lost, and asks for it. It follows QUIC's loss detection (RFC 9002).
//!
//! A frame is lost once it has been known to exist for the loss delay. Each source is then given its own round
//! trip to supply it, and the waits back off. A parent that misses the time it named is probed in the same way.
//!
//! A wait is over only when the node has read all that came during it. So a node that is behind pulls nothing that lies
//! in its own socket, and asks less often the further behind it is.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use larkspur_frame::Frame;
use larkspur_types::Time;
use larkspur_types::position::{MAX_INTAKES, PerIntake, Position};
use larkspur_types::span::{Span, SpanSet};

use crate::cursor::BacklogCursor;
use crate::pacer::{Pacer, Precedence};
use crate::stock::{FrameStock, LONG_GAP_FRAMES, SHORT_GAP_FRAMES};
use crate::subscription::Spacing;
use crate::timing::{
    BEAT, LATE_AFTER, LEAST_SPACING, LONGEST_QUEUE, OTHER_WAY_AWAITED_FOR, PUSH_FLOWING_FOR, REPAIR_GRACE,
    next_beat,
};

const MAX_WANTS: usize = 512;
const MAX_SPANS_IN_A_PULL: usize = 48;
/// After this many tries, only a digest that offers the frame starts another.
const MAX_TRIES: u8 = 8;
/// The most bytes on order. Each step of backoff halves it, and doubles every wait.
const WINDOW_BYTES: usize = 192 << 10;
/// The least and the most of a thin link that the push and pulls are counted for. In spells of loss much of it never comes.
const LINK_SHARES: [f32; 2] = [0.6, 1.05];
/// A pull is counted as this share of what it asks for, since some asks and answers are lost on the way.
const ANSWERED_SHARE: f32 = 0.85;
/// What a repair takes on the link beside its frame: the headers and a signature.
const REPAIR_HEADER_BYTES: usize = 100;
/// A queue this long halves a thin link's pace. With less the pace would swing, since a change shows only after a round trip.
const HALVING_QUEUE: Duration = Duration::from_millis(96);
/// A longer queue slowly lowers the share, and a shorter one raises it. That corrects whatever the pacer does not see.
const AIMED_QUEUE: Duration = Duration::from_millis(5);
const MAX_BACKOFF: u32 = 4;
/// A parent that is heard this soon after a probe was only late, as on a machine whose threads wait for cores. Each
/// such probe lengthens the waits, by up to this, and each review shortens them. That leaves about two a second.
const MOST_HESITATION: Duration = Duration::from_millis(32);

/// What to ask of each node.
pub type Pulls = BTreeMap<SocketAddr, Vec<(u8, Span)>>;

/// A node that can be asked for something.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PullSource {
    pub address: SocketAddr,
    pub round_trip: Duration,
}

/// What a pull is for.
#[derive(Clone, Copy, PartialEq)]
pub enum PullReason {
    /// Frames that are known to exist.
    Gap { stream: u8, through: Position },
    /// Whatever a parent that has fallen silent would have brought.
    News { stream: u8 },
    /// The oldest frames that a thin link has had no room for.
    Backlog { stream: u8 },
}

/// Notices when the parent that brings a stream falls silent.
#[derive(Clone, Copy)]
struct SilenceWatch {
    /// Who last pushed a new frame, and when.
    parent: Option<SocketAddr>,
    last_pushed: Time,
    /// When that parent's next packet is overdue, and how many probes have been sent since its last.
    due: Time,
    probes: u8,
    /// When the first of those probes was sent.
    first_probed: Time,
    /// The round trip to the node that was probed last.
    round_trip: Duration,
    /// Who has brought new frames meanwhile.
    stand_in: Option<SocketAddr>,
}

impl Default for SilenceWatch {
    fn default() -> Self {
        Self {
            parent: None,
            last_pushed: Time::ZERO,
            due: Time::NEVER,
            probes: 0,
            first_probed: Time::ZERO,
            round_trip: BEAT,
            stand_in: None,
        }
    }
}

struct WantedSpan {
    stream: u8,
    span: Span,
    /// Who offered it, and so is asked first.
    holder: Option<PullSource>,
    /// Whether this is the newest part of a long gap, whose rest is left to catch-up.
    is_backlog: bool,
    tries: u8,
    due: Time,
    /// About how much the last try asked for.
    ordered_bytes: usize,
}

impl WantedSpan {
    fn need(&self) -> PullReason {
        PullReason::Gap { stream: self.stream, through: self.span.through }
    }
}

#[derive(Default)]
pub struct Puller {
    /// The most urgent is last.
    wants: Vec<WantedSpan>,
    /// For each stream, how long the other way may take to bring a frame that one has lost.
    spacings: PerIntake<Spacing>,
    /// Pulls share datagrams as pushes do, so each round of them is followed by a short rest.
    rests_until: Time,
    backoff: u32,
    /// What is added to the wait before a probe or a further try, since parents have often been only late.
    hesitation: Duration,
    /// What came in this last stretch of time may still lie in the node's socket.
    pub unread: Duration,
    /// Catch-up is reading a long gap.
    pub leaves_backlog: bool,
    pub is_confirmed: bool,
    /// For each stream, the newest frame of a backlog that was pulled too late to be fresh.
    newest_stale: [Position; MAX_INTAKES],
    /// The link from other cities, if this node pulls across it and it is thin.
    link: Option<Pacer>,
    /// What is taken off the link's greatest share.
    withheld: f32,
    cursors: [BacklogCursor; MAX_INTAKES],
    next_order: Time,
    /// The least by which a frame of a backlog has been late since the last tick.
    backlog_queue: Option<Duration>,
    /// How long answers wait on the way in. A pull that is repeated sooner only lengthens that.
    queue: Duration,
    /// These three counts are since the last review.
    pushed_frames: usize,
    ordered_frames: usize,
    repaired_frames: usize,
    /// A feeder or an intake has other parents for each stream, so a packet from one says nothing of the rest.
    pub is_in_overlay: bool,
    watches: [SilenceWatch; MAX_INTAKES],
}

impl Puller {
    pub fn set_spacings(&mut self, spacings: PerIntake<Spacing>) {
        self.spacings = spacings;
    }

    /// Call it on each tick, with the capacity of the link from other cities, if it is thin, and how long the push has just queued on it.
    pub fn set_link(&mut self, bytes_per_s: Option<u32>, queue: Duration) {
        // A backlog may be all that crosses the link.
        let queue = queue.max(self.backlog_queue.take().unwrap_or_default());
        self.queue = queue;
        let excess = queue.min(2 * LATE_AFTER).as_secs_f32() - AIMED_QUEUE.as_secs_f32();
        self.withheld = (self.withheld + excess / 3.0).clamp(0.0, LINK_SHARES[1] - LINK_SHARES[0]);
        let share = (LINK_SHARES[1] - self.withheld) / (1.0 + queue.div_duration_f32(HALVING_QUEUE));
        // Catch-up is paced apart, and its chunks bring most gaps anyway.
        let share = if self.leaves_backlog { share / 8.0 } else { share };
        self.link = bytes_per_s.map(|bytes_per_s| {
            let mut link = self.link.unwrap_or_default();
            link.set_rate(share * bytes_per_s as f32, 1.0);
            link
        });
    }

    /// The push has brought so many bytes across the link.
    pub fn hear_bytes(&mut self, now: Time, bytes: usize) {
        self.link.iter_mut().for_each(|link| _ = link.spend(now, bytes, Precedence::FirstWay));
    }

    /// How many frames of a stream a thin link has yet to bring.
    pub fn backlog_frames(&self, now: Time, stream: u8, held: &SpanSet) -> u64 {
        let reach = self.cursors[usize::from(stream)].reach(now, held);
        self.link.map_or(0, |_| held.gaps(reach).map(Span::len).sum())
    }

    fn spacing(&self, stream: u8) -> Duration {
        self.spacings.get(usize::from(stream)).map_or(Duration::ZERO, |spacing| spacing.duration())
    }

    /// What is allowed for a peer's delay in sending, and for the reordering of datagrams.
    fn loss_delay(&self) -> Duration {
        REPAIR_GRACE * (1 << self.backoff)
    }

    fn window(&self) -> usize {
        WINDOW_BYTES >> self.backoff
    }

    /// How long to wait for a source. Tries go round a few sources, so the wait doubles at every second one.
    fn timeout(&self, round_trip: Duration, tries: u8) -> Duration {
        let queue = if round_trip > LEAST_SPACING { self.queue } else { Duration::ZERO };
        (round_trip + queue) * 9 / 8 + self.loss_delay() * (1 << (u32::from(tries) / 2)) + self.hesitation
    }

    /// A parent has pushed a new frame, which `overtook` these positions.
    pub fn hear_pushed(
        &mut self,
        now: Time,
        from: SocketAddr,
        stream: u8,
        overtook: Span,
        stock: &impl FrameStock,
    ) {
        let was_left_out = self.cursors[usize::from(stream)].newest_offered(now) > overtook.after;
        let watch = &mut self.watches[usize::from(stream)];
        (watch.parent, watch.last_pushed) = (Some(from), now);
        self.pushed_frames += 1;
        // A thin link has one way, so any spell of loss in a burst leaves a longer gap.
        let most = if self.link.is_some() && !was_left_out { LONG_GAP_FRAMES } else { SHORT_GAP_FRAMES };
        if overtook.len() <= most
            || stock.holes(stream, overtook).into_iter().map(Span::len).sum::<u64>() <= most
        {
            self.notice(now, stream, overtook, None, stock);
        } else if self.cursors[usize::from(stream)].is_ordering(now - LONGEST_QUEUE) {
            // The end of a backlog can still be on time.
            let after = overtook.after.max(Position(overtook.through.0.saturating_sub(LONG_GAP_FRAMES / 4)));
            self.notice(now, stream, Span { after, ..overtook }, None, stock);
        }
    }

    /// Call it after the frames of each packet. The parent promises another packet within `next_ms`, unless that is
    /// zero. Returns when that packet will be overdue.
    pub fn hear_packet(&mut self, now: Time, from: SocketAddr, next_ms: u8, stock: &impl FrameStock) -> Time {
        let is_its = |watch: &SilenceWatch| !self.is_in_overlay || watch.parent == Some(from);
        let was_needless =
            |watch: &SilenceWatch| watch.probes > 0 && now - watch.first_probed < MOST_HESITATION;
        if self.watches.iter().any(|watch| is_its(watch) && was_needless(watch)) {
            self.hesitation = (self.hesitation * 3 / 2 + REPAIR_GRACE).min(MOST_HESITATION);
        }
        let overdue = now + Duration::from_millis(next_ms.into()) + self.loss_delay() + self.hesitation;
        let due = match (next_ms, self.is_in_overlay) {
            (0, _) => Time::NEVER,
            (_, true) => next_beat(overdue),
            (_, false) => overdue,
        };
        for watch in &mut self.watches[..stock.streams()] {
            if is_its(watch) {
                *watch = SilenceWatch { parent: Some(from), due, probes: 0, stand_in: None, ..*watch };
            }
        }
        due
    }

    /// A parent's packet shows that earlier ones were lost. So it was not merely late, and any probe was needed.
    pub fn hear_loss(&mut self, from: SocketAddr) {
        self.watches.iter_mut().filter(|it| it.parent == Some(from)).for_each(|it| it.probes = 0);
    }

    /// A pull has brought a new frame.
    pub fn hear_repaired(&mut self, now: Time, from: SocketAddr, frame: &Frame, is_fresh: bool) {
        let Frame { stream, position, .. } = *frame;
        self.repaired_frames += 1;
        let late = self.cursors[usize::from(stream)].expected(position).map(|it| now - self.unread - it);
        self.backlog_queue = self.backlog_queue.into_iter().chain(late).min();
        // Nobody knows beforehand how much a probe will bring.
        if let Some(link) = self.link.as_mut().filter(|_| self.watches[usize::from(stream)].probes > 0) {
            link.spend(now, frame.payload.len(), Precedence::Repair);
        }
        if !is_fresh {
            self.leave_older(stream, position);
        }
        // While probes bring what the parent does not, they go on.
        let SilenceWatch { parent, round_trip, .. } = self.watches[usize::from(stream)];
        // Another city may be late with the other streams.
        let is_near = round_trip < BEAT;
        let soon = now + self.timeout(self.between_probes(round_trip), 0);
        for watch in self.watches.iter_mut().filter(|watch| watch.probes > 0 && watch.parent == parent) {
            *watch = SilenceWatch {
                due: watch.due.min(soon),
                probes: 1,
                stand_in: watch.stand_in.or(Some(from).filter(|_| is_near)),
                ..*watch
            };
        }
        let own = &mut self.watches[usize::from(stream)];
        own.stand_in = Some(from).filter(|_| own.probes > 0);
    }

    /// A backlog is pulled only as far back as its frames can still be on time. A chunk crosses a link once for a whole
    /// region, and a repair once for each feeder.
    fn leave_older(&mut self, stream: u8, stale: Position) {
        let is_older =
            |want: &WantedSpan| want.is_backlog && want.stream == stream && want.span.after < stale;
        if self.wants.iter().any(is_older) {
            let newest_stale = &mut self.newest_stale[usize::from(stream)];
            *newest_stale = stale.max(*newest_stale);
            self.wants.retain(|want| !is_older(want) || want.span.through > stale);
            self.wants.iter_mut().filter(|want| is_older(want)).for_each(|want| want.span.after = stale);
        }
    }

    /// A digest has offered these frames.
    pub fn hear_offer(
        &mut self,
        now: Time,
        holder: PullSource,
        stream: u8,
        span: Span,
        stock: &impl FrameStock,
    ) {
        // While the push is flowing, frames beyond the newest are merely on their way.
        let last_pushed = self.watches[usize::from(stream)].last_pushed;
        let is_flowing = now < last_pushed + self.spacing(stream) + PUSH_FLOWING_FOR * (1 << self.backoff);
        let through = if is_flowing { span.through.min(stock.held(stream).highest()) } else { span.through };
        match self.link {
            Some(_) if holder.round_trip > LEAST_SPACING => {
                self.cursors[usize::from(stream)].hear_offer(now, through)
            }
            _ => self.notice(now, stream, Span { through, ..span }, Some(holder), stock),
        }
    }

    /// Notes that the frames in `span` exist, and schedules pulls for those that the node lacks.
    fn notice(
        &mut self,
        now: Time,
        index: u8,
        span: Span,
        holder: Option<PullSource>,
        stock: &impl FrameStock,
    ) {
        let held = stock.held(index);
        if span.is_empty() || held.contains(span) {
            return;
        }
        let left = self.left_to_catch_up(index, held, span.through);
        let settled = self.wanted(index);
        let due = now
            + self.spacing(index).min(OTHER_WAY_AWAITED_FOR).max(self.spacing(index) * 3 / 5)
            + self.loss_delay();
        let lacking = stock.holes(index, span).into_iter().flat_map(|hole| settled.gaps(hole));
        // Chunks leave no short gaps, and a backlog that is being pushed on does.
        let is_short =
            |span: Span| self.is_confirmed && !self.leaves_backlog && span.len() <= SHORT_GAP_FRAMES;
        let lacking =
            lacking.map(|it| if is_short(it) { it } else { Span { after: it.after.max(left), ..it } });
        let wants = lacking.filter(|span| !span.is_empty()).map(|span| WantedSpan {
            stream: index,
            span,
            holder,
            is_backlog: left > Position(0) && span.len() > SHORT_GAP_FRAMES,
            tries: 0,
            due,
            ordered_bytes: 0,
        });
        let wants = Vec::from_iter(wants.take(MAX_WANTS));
        self.wants.extend(wants);
        let age = |want: &WantedSpan| stock.held(want.stream).highest().0.saturating_sub(want.span.through.0);
        self.wants.sort_by_cached_key(|want| Reverse(age(want)));
        self.wants.drain(..self.wants.len().saturating_sub(MAX_WANTS));
    }

    fn wanted(&self, stream: u8) -> SpanSet {
        let mut wanted = SpanSet::default();
        self.wants.iter().filter(|want| want.stream == stream).for_each(|want| wanted.insert(want.span));
        wanted
    }

    /// Of a long gap only the newest frames are pulled. They may have been issued since the heal, or open an epoch.
    fn left_to_catch_up(&self, index: u8, held: &SpanSet, known: Position) -> Position {
        let newest = known.max(held.highest());
        let is_left = self.leaves_backlog || has_long_gap(held, newest);
        let older = Position(newest.0.saturating_sub(LONG_GAP_FRAMES / 2));
        if is_left { older.max(self.newest_stale[usize::from(index)]) } else { Position(0) }
    }

    /// Backs off while much is ordered in vain. Then nodes are slow or the link is full, and asking more makes it worse.
    pub fn review(&mut self) {
        self.hesitation = self.hesitation * 4 / 5;
        let [pushed, ordered, repaired] =
            [&mut self.pushed_frames, &mut self.ordered_frames, &mut self.repaired_frames]
                .map(std::mem::take);
        let is_wasteful = ordered.saturating_sub(repaired) > usize::from(MAX_TRIES) + (pushed + repaired) / 2;
        self.backoff =
            if is_wasteful { MAX_BACKOFF.min(self.backoff + 2) } else { self.backoff.saturating_sub(1) };
    }

    pub fn due(&self) -> Time {
        let wants = self.wants.iter().map(|want| want.due.max(self.rests_until));
        let is_ordering = self.link.is_some()
            && self.cursors.iter().any(|it| it.is_ordering(self.next_order - LONGEST_QUEUE));
        let due = wants.chain(self.watches.iter().map(|watch| watch.due));
        due.chain(is_ordering.then_some(self.next_order)).fold(Time::NEVER, Time::min)
    }

    /// The pulls that are due. `source` names whom to ask for a stream on each try.
    pub fn take_due(
        &mut self,
        now: Time,
        stock: &impl FrameStock,
        source: impl Fn(PullReason, u8) -> Option<PullSource>,
    ) -> Pulls {
        let (mut pulls, read_through) = (Pulls::new(), now - self.unread);
        self.wants.retain(|want| {
            !stock.held(want.stream).contains(want.span)
                && (want.tries < MAX_TRIES || want.due > read_through)
        });
        for stream in 0..stock.streams() as u8 {
            if self.watches[usize::from(stream)].due <= read_through
                && let Some(asked) = self.probe(now, stream, stock.held(stream).highest(), &source)
            {
                let after = stock.held(stream).highest();
                let bytes = self.link.map_or(2 * self.window(), |link| link.room(now, Precedence::FirstWay));
                let frames =
                    (bytes / stock.mean_frame_bytes(stream)).clamp(1, LONG_GAP_FRAMES as usize) as u64;
                let reach = |after: Position, frames| Position(after.0.saturating_add(frames));
                let holes = stock.holes(stream, Span { after, through: reach(after, LONG_GAP_FRAMES) });
                let cut = |hole: Span| Span { through: hole.through.min(reach(hole.after, frames)), ..hole };
                let newest = holes.into_iter().rev().take(MAX_SPANS_IN_A_PULL / MAX_INTAKES);
                pulls.entry(asked).or_default().extend(newest.map(|hole| (stream, cut(hole))));
            }
        }
        self.ordered_frames += pulls.len();
        if self.rests_until <= read_through && self.wants.iter().any(|want| want.due <= read_through) {
            self.pull_gaps(now, stock, &source, &mut pulls);
        }
        if self.link.is_some() && self.next_order <= now {
            self.next_order = next_beat(now);
            // A lease needs every stream, so a few frames of one must not wait for the whole backlog of another.
            let mut streams =
                PerIntake::from_iter((0..stock.streams() as u8).filter(|_| !self.leaves_backlog));
            streams.sort_by_cached_key(|&stream| self.backlog_frames(now, stream, stock.held(stream)));
            for stream in streams {
                self.pull_backlog(now, stream, stock, &source, &mut pulls);
            }
        }
        pulls
    }

    fn pull_backlog(
        &mut self,
        now: Time,
        stream: u8,
        stock: &impl FrameStock,
        source: impl Fn(PullReason, u8) -> Option<PullSource>,
        pulls: &mut Pulls,
    ) -> Option<()> {
        let (held, cursor) = (stock.held(stream), &mut self.cursors[usize::from(stream)]);
        let (mut link, tries) = (self.link?, cursor.tries(now, held));
        let frame_bytes = repair_bytes(stream, stock);
        let frames = link.room(now, Precedence::Backlog).div_ceil(frame_bytes) as u64;
        let reach = cursor.reach(now, held);
        // After an outage a whole region may lack the same frames, and share a link. Catch-up fetches them only once.
        let is_outage = || {
            !self.is_confirmed
                && !cursor.is_ordering(now - LONGEST_QUEUE)
                && has_long_gap(held, reach.through)
        };
        if frames == 0 || reach.is_empty() || is_outage() {
            return None;
        }
        let asked = source(PullReason::Backlog { stream }, tries)?;
        let (due, wanted) =
            (now + self.timeout(asked.round_trip, tries.min(MAX_TRIES)) + LATE_AFTER, self.wanted(stream));
        let spans = self.cursors[usize::from(stream)].order(
            (now, now - self.unread),
            [now + asked.round_trip + BEAT, due],
            (stream, stock),
            wanted,
            (MAX_SPANS_IN_A_PULL.saturating_sub(pulls.get(&asked.address).map_or(0, Vec::len)), frames),
        );
        for span in spans {
            link.spend(now, span.len() as usize * frame_bytes, Precedence::Backlog);
            self.ordered_frames += span.len() as usize;
            pulls.entry(asked.address).or_default().push((stream, span));
        }
        self.link = Some(link);
        Some(())
    }

    fn pull_gaps(
        &mut self,
        now: Time,
        stock: &impl FrameStock,
        source: impl Fn(PullReason, u8) -> Option<PullSource>,
        pulls: &mut Pulls,
    ) {
        let read_through = now - self.unread;
        // Taking those nearly due as well lets them share a request.
        let soon = read_through + self.loss_delay() / 3;
        let on_order = self.wants.iter().filter(|want| want.due > soon).map(|want| want.ordered_bytes).sum();
        let window = self.window();
        let mut room = window.saturating_sub(on_order);
        let mut wants = std::mem::take(&mut self.wants);
        let mut remainders = Vec::new();
        let spacing = wants.iter().map(|want| self.spacing(want.stream)).min().unwrap_or_default();
        self.rests_until = now + (spacing / 2).min(self.loss_delay());
        // The most urgent go first, since the newest frames can still be on time.
        for want in wants.iter_mut().rev().filter(|want| want.tries < MAX_TRIES) {
            // A request is going anyway, so a gap need not wait for the other way.
            let sooner_by = if want.tries == 0 { self.spacing(want.stream) } else { Duration::ZERO };
            if want.due > soon + sooner_by {
                continue;
            }
            let frame_bytes = if self.link.is_some() {
                repair_bytes(want.stream, stock)
            } else {
                stock.mean_frame_bytes(want.stream)
            };
            let reserved = if want.span.len() > SHORT_GAP_FRAMES { window / 2 } else { 0 };
            let Some(asked) = want.holder.or_else(|| source(want.need(), want.tries)) else {
                (want.tries, want.due) = (want.tries + 1, now + self.loss_delay());
                continue;
            };
            let mut link = self.link.filter(|_| asked.round_trip > LEAST_SPACING);
            let priority = if want.is_backlog { Precedence::Backlog } else { Precedence::Repair };
            let frames = match link {
                Some(link) => (link.room(now, priority) >> self.backoff).div_ceil(frame_bytes),
                None => room.saturating_sub(reserved) / frame_bytes,
            } as u64;
            (want.due, want.ordered_bytes) = (now + self.loss_delay(), 0);
            if frames == 0 {
                continue;
            }
            if want.span.len() > frames {
                let cut = Position(want.span.through.0 - frames);
                remainders.push(WantedSpan { span: Span { through: cut, ..want.span }, ..*want });
                want.span.after = cut;
            }
            let is_offered = want.holder.take().is_some();
            want.tries += 1;
            let wanted = pulls.entry(asked.address).or_default();
            for gap in stock
                .holes(want.stream, want.span)
                .into_iter()
                .take(MAX_SPANS_IN_A_PULL.saturating_sub(wanted.len()))
            {
                want.ordered_bytes += gap.len() as usize * frame_bytes;
                self.ordered_frames += gap.len() as usize;
                wanted.push((want.stream, gap));
            }
            room = room.saturating_sub(want.ordered_bytes);
            // The answer queues behind all that is on order.
            let queue =
                link.as_mut().map_or(Duration::ZERO, |link| link.spend(now, want.ordered_bytes, priority));
            self.link = link.or(self.link);
            // A far source is not waited for if the next is nearer, unless it has said that it holds the frames.
            let next = source(want.need(), want.tries).filter(|_| !is_offered && link.is_none());
            let round_trip = next.map_or(asked.round_trip, |next| next.round_trip.min(asked.round_trip));
            // A whole region pulls its backlog at once, and may share a link on which the answers queue.
            let least = if want.is_backlog { LONGEST_QUEUE } else { Duration::ZERO };
            want.due = now + queue + self.timeout(round_trip, want.tries - 1).max(least);
        }
        remainders.append(&mut wants);
        self.wants = remainders.split_off(remainders.len().saturating_sub(MAX_WANTS));
    }

    /// The tail-loss probe. In a spell of loss, or when a parent dies, nothing comes that could reveal a gap.
    fn probe(
        &mut self,
        now: Time,
        stream: u8,
        highest: Position,
        source: impl Fn(PullReason, u8) -> Option<PullSource>,
    ) -> Option<SocketAddr> {
        let watch = self.watches[usize::from(stream)];
        self.watches[usize::from(stream)].due = Time::NEVER;
        // Behind a long queue the push is only late, and the answer would repeat all that the queue holds.
        if watch.probes >= MAX_TRIES
            || self.queue >= LATE_AFTER
            || self.link.is_some() && self.leaves_backlog
            || self.cursors[usize::from(stream)].newest_offered(now) > highest
        {
            return None;
        }
        let PullSource { address, round_trip } = match watch.stand_in.filter(|_| watch.probes < MAX_TRIES / 2)
        {
            Some(address) => PullSource { address, round_trip: watch.round_trip },
            None => source(PullReason::News { stream }, watch.probes)?,
        };
        let due = now + self.timeout(self.between_probes(round_trip), watch.probes);
        let first_probed = if watch.probes == 0 { now } else { watch.first_probed };
        self.watches[usize::from(stream)] =
            SilenceWatch { due, probes: watch.probes + 1, first_probed, round_trip, ..watch };
        Some(address)
    }

    /// The pause between probes. Their answers overlap, so at most three may be on their way, and one on a thin link.
    fn between_probes(&self, round_trip: Duration) -> Duration {
        BEAT.max(if self.link.is_some() { round_trip } else { round_trip / 3 })
    }
}

/// What a frame on order is expected to take of a thin link. Small frames share their headers.
fn repair_bytes(stream: u8, stock: &impl FrameStock) -> usize {
    let bytes = stock.mean_frame_bytes(stream);
    ((bytes + REPAIR_HEADER_BYTES.min(bytes / 4)) as f32 * ANSWERED_SHARE) as usize
}

fn has_long_gap(held: &SpanSet, newest: Position) -> bool {
    let mut missing = 0;
    held.gaps(Span { after: Position(0), through: newest }).any(|gap| {
        missing += gap.len();
        missing > LONG_GAP_FRAMES
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    impl FrameStock for SpanSet {
        fn streams(&self) -> usize {
            2
        }

        fn held(&self, _: u8) -> &SpanSet {
            self
        }

        fn mean_frame_bytes(&self, _: u8) -> usize {
            16
        }
    }

    #[test]
    fn one_parents_packets_do_not_put_off_the_probe_of_anothers_stream() {
        let [silent, busy, neighbour] = [1, 2, 3].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let (stock, mut puller) = (SpanSet::default(), Puller { is_in_overlay: true, ..Puller::default() });
        let at = |ms| Time::ZERO + Duration::from_millis(ms);
        for (ms, parent, stream) in [(0, silent, 0), (0, busy, 1), (11, busy, 1)] {
            puller.hear_pushed(
                at(ms),
                parent,
                stream,
                Span { after: Position(0), through: Position(0) },
                &stock,
            );
            puller.hear_packet(at(ms), parent, 8, &stock);
        }
        let pulls =
            puller.take_due(at(12), &stock, |_, _| Some(PullSource { address: neighbour, round_trip: BEAT }));
        assert!(matches!(pulls[&neighbour][..], [(0, _)]));
    }

    #[test]
    fn a_short_backlog_does_not_wait_for_a_long_one() {
        let (now, stock) = (Time::ZERO + LONGEST_QUEUE, SpanSet::through(Position(1)));
        let hub = PullSource { address: ([127, 0, 0, 1], 1).into(), round_trip: LATE_AFTER };
        let mut puller = Puller { is_confirmed: true, ..Puller::default() };
        puller.set_link(Some(100_000), Duration::ZERO);
        let spans = [1000, 3].map(|through| Span { after: Position(1), through: Position(through) });
        (0..).zip(spans).for_each(|(stream, span)| puller.hear_offer(now, hub, stream, span, &stock));
        assert!(puller.take_due(now, &stock, |_, _| Some(hub))[&hub.address].contains(&(1, spans[1])));
    }

    #[test]
    fn a_backlog_is_read_from_its_start_in_pulls_that_fit_a_datagram_whatever_is_offered() {
        let (now, mut stock) = (Time::ZERO + LONGEST_QUEUE, SpanSet::through(Position(1)));
        (3..500).step_by(2).for_each(|position| stock.insert(Span::at(Position(position))));
        let hub = PullSource { address: ([127, 0, 0, 1], 1).into(), round_trip: LATE_AFTER };
        let mut puller = Puller { is_confirmed: true, ..Puller::default() };
        puller.set_link(Some(10_000_000), Duration::ZERO);
        puller.hear_offer(now, hub, 0, Span::at(Position(1 << 40)), &stock);
        let pulled = &puller.take_due(now, &stock, |_, _| Some(hub))[&hub.address];
        assert_eq!(pulled.len(), MAX_SPANS_IN_A_PULL);
        assert_eq!(puller.cursors[0].reach(now, &stock).after, Position(1));
    }

    #[test]
    fn a_loss_is_pulled_while_a_long_gap_is_on_order() {
        let (now, streams) = (Time::ZERO, SpanSet::default());
        let holder =
            Some(PullSource { address: ([127, 0, 0, 1], 1).into(), round_trip: Duration::from_secs(1) });
        let mut puller = Puller { backoff: MAX_BACKOFF, ..Puller::default() };
        for (after, through) in [(0, 1000), (1001, 1002)] {
            puller.notice(
                now,
                0,
                Span { after: Position(after), through: Position(through) },
                holder,
                &streams,
            );
            let due = now + puller.loss_delay();
            assert_eq!(puller.take_due(due, &streams, |_, _| None).len(), 1);
        }
    }

    #[test]
    fn a_parent_that_is_often_a_little_late_is_seldom_probed() {
        let (parent, stock) = (SocketAddr::from(([127, 0, 0, 1], 1)), SpanSet::default());
        let (at, mut puller) = (|ms| Time::ZERO + Duration::from_millis(ms), Puller::default());
        let mut probes = |during: std::ops::Range<u64>, every| -> usize {
            let turn = |ms| {
                if ms % every == 0 {
                    puller.hear_packet(at(ms), parent, 8, &stock);
                }
                if ms % 250 == 0 {
                    puller.review();
                }
                puller
                    .take_due(at(ms), &stock, |_, _| Some(PullSource { address: parent, round_trip: BEAT }))
                    .len()
            };
            during.map(turn).sum()
        };
        assert!(probes(0..4000, 20) < 20);
        assert_eq!(probes(4000..8000, 8), 0);
        assert_eq!(probes(8000..8012, 1000), 1, "it still hesitates long after the parent was last late");
    }

    #[test]
    fn short_spells_of_loss_do_not_put_off_later_probes() {
        let (parent, stock) = (SocketAddr::from(([127, 0, 0, 1], 1)), SpanSet::default());
        let (at, mut puller) = (|ms| Time::ZERO + Duration::from_millis(ms), Puller::default());
        for ms in (0..400).step_by(20) {
            puller.hear_loss(parent);
            puller.hear_packet(at(ms), parent, 8, &stock);
            let source = |_, _| Some(PullSource { address: parent, round_trip: BEAT });
            assert_eq!(puller.take_due(at(ms + 11), &stock, source).len(), 1, "at {ms} ms");
        }
    }

    #[test]
    fn nothing_is_pulled_while_the_frames_may_lie_unread() {
        let (parent, stock) = (SocketAddr::from(([127, 0, 0, 1], 1)), SpanSet::default());
        let (at, mut puller) = (|ms| Time::ZERO + Duration::from_millis(ms), Puller::default());
        puller.hear_pushed(at(100), parent, 0, Span { after: Position(0), through: Position(1) }, &stock);
        puller.hear_packet(at(100), parent, 8, &stock);
        let mut spans = |now, read_through| {
            let source = |_, _| Some(PullSource { address: parent, round_trip: BEAT });
            puller.unread = at(now) - at(read_through);
            puller.take_due(at(now), &stock, source).into_values().flatten().count()
        };
        // The gap is due first. Its retry then waits for the answer to be read, while the two probes go.
        assert_eq!([spans(200, 100), spans(205, 105), spans(250, 150), spans(300, 200)], [0, 1, 2, 0]);
    }
}
