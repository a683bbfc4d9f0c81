//! Pull repair: asks for the frames that the push has not brought.
//!
//! There are three reasons to ask: [a gap](gaps), [a silent parent](probe), and [a thin link's backlog](backlog). All share
//! one [backoff], and on a thin link one [pace].
//!
//! A wait is over only when the node has read all that came during it. So a node that is behind pulls nothing that lies
//! in its own socket, and asks less often the further behind it is.

mod backlog;
mod backoff;
mod gaps;
mod pace;
mod probe;
mod round;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_frame::Frame;
use larkspur_types::Time;
use larkspur_types::position::{MAX_INTAKES, PerIntake, Position};
use larkspur_types::span::{Span, SpanSet};

use crate::pacer::{Pacer, Precedence};
use crate::stock::{FrameStock, LONG_GAP_FRAMES, SHORT_GAP_FRAMES};
use crate::subscription::Spacing;
use crate::timing::{LEAST_SPACING, LONGEST_QUEUE, PUSH_FLOWING_FOR, next_beat};
use backlog::BacklogCursor;
use backoff::Backoff;
pub use gaps::CatchUpState;
use gaps::Gaps;
use pace::LinkPace;
use probe::Prober;
use round::PullRound;
pub use round::{PullReason, PullSource, Pulls};

#[derive(Default)]
pub struct Puller {
    /// What came in this last stretch of time may still lie in the node's socket.
    pub unread: Duration,
    pub state: CatchUpState,
    /// The node is a feeder or an intake.
    pub is_in_overlay: bool,
    gaps: Gaps,
    prober: Prober,
    cursors: [BacklogCursor; MAX_INTAKES],
    backoff: Backoff,
    /// The link from other cities, if this node pulls across it and it is thin.
    link: Option<Pacer>,
    pace: LinkPace,
    next_order: Time,
    /// The least by which a frame of a backlog has been late since the last tick.
    backlog_queue: Option<Duration>,
}

impl Puller {
    /// Takes how long the other way may take to bring a frame that one has lost.
    pub fn set_spacings(&mut self, spacings: PerIntake<Spacing>) {
        self.gaps.spacings = spacings;
    }

    /// Call it on each tick, with the capacity of the link from other cities, if it is thin, and how long the push has just queued on it.
    pub fn set_link(&mut self, bytes_per_s: Option<u32>, queue: Duration) {
        // A backlog may be all that crosses the link.
        self.backoff.queue = queue.max(self.backlog_queue.take().unwrap_or_default());
        let share = self.pace.share(self.backoff.queue);
        // Catch-up is paced apart, and its chunks bring most gaps anyway.
        let share = if self.state.is_catching_up { share / 8.0 } else { share };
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
        self.link.map_or(0, |_| self.cursors[usize::from(stream)].frames(now, held))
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
        let cursor = &self.cursors[usize::from(stream)];
        let was_left_out = cursor.newest_offered(now) > overtook.after;
        self.prober.hear_pushed(now, from, stream);
        self.backoff.pushed_frames += 1;
        // A thin link has one way, so any spell of loss in a burst leaves a longer gap.
        let most = if self.link.is_some() && !was_left_out { LONG_GAP_FRAMES } else { SHORT_GAP_FRAMES };
        if overtook.len() <= most
            || stock.holes(stream, overtook).into_iter().map(Span::len).sum::<u64>() <= most
        {
            self.notice(now, stream, overtook, None, stock);
        } else if cursor.is_ordering(now - LONGEST_QUEUE) {
            // The end of a backlog can still be on time.
            let after = overtook.after.max(Position(overtook.through.0.saturating_sub(LONG_GAP_FRAMES / 4)));
            self.notice(now, stream, Span { after, ..overtook }, None, stock);
        }
    }

    /// Call it after the frames of each packet. The parent promises another packet within `next_ms`, unless that is zero.
    pub fn hear_packet(&mut self, now: Time, from: SocketAddr, next_ms: u8, stock: &impl FrameStock) {
        self.prober.hear_packet(now, (from, next_ms), stock.streams(), self.is_in_overlay, &mut self.backoff);
    }

    /// A parent's packet shows that earlier ones were lost. So it was not merely late, and any probe was needed.
    pub fn hear_loss(&mut self, from: SocketAddr) {
        self.prober.hear_loss(from);
    }

    /// A pull has brought a new frame.
    pub fn hear_repaired(&mut self, now: Time, from: SocketAddr, frame: &Frame, is_fresh: bool) {
        let Frame { stream, position, .. } = *frame;
        self.backoff.repaired_frames += 1;
        let late = self.cursors[usize::from(stream)].expected(position).map(|it| now - self.unread - it);
        self.backlog_queue = self.backlog_queue.into_iter().chain(late).min();
        // Nobody knows beforehand how much a probe will bring.
        if let Some(link) = self.link.as_mut().filter(|_| self.prober.is_probing(stream)) {
            link.spend(now, frame.payload.len(), Precedence::Repair);
        }
        if !is_fresh {
            self.gaps.leave_older(stream, position);
        }
        self.prober.hear_repaired(now, from, stream, self.link.is_some(), &self.backoff);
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
        let flows_for = self.gaps.spacing(stream) + PUSH_FLOWING_FOR * (1 << self.backoff.steps);
        let is_flowing = now < self.prober.last_pushed(stream) + flows_for;
        let through = if is_flowing { span.through.min(stock.held(stream).highest()) } else { span.through };
        match self.link {
            Some(_) if holder.round_trip > LEAST_SPACING => {
                self.cursors[usize::from(stream)].hear_offer(now, through)
            }
            _ => self.notice(now, stream, Span { through, ..span }, Some(holder), stock),
        }
    }

    fn notice(
        &mut self,
        now: Time,
        stream: u8,
        span: Span,
        holder: Option<PullSource>,
        stock: &impl FrameStock,
    ) {
        self.gaps.notice(now + self.backoff.loss_delay(), (stream, span), holder, self.state, stock);
    }

    pub fn review(&mut self) {
        self.backoff.review();
    }

    pub fn due(&self) -> Time {
        let is_ordering = self.link.is_some()
            && self.cursors.iter().any(|it| it.is_ordering(self.next_order - LONGEST_QUEUE));
        self.gaps.due().min(self.prober.due()).min(if is_ordering { self.next_order } else { Time::NEVER })
    }

    /// The pulls that are due. `source` names whom to ask for a stream on each try.
    pub fn take_due(
        &mut self,
        now: Time,
        stock: &impl FrameStock,
        source: impl Fn(PullReason, u8) -> Option<PullSource>,
    ) -> Pulls {
        let Self { gaps, prober, cursors, backoff, link, state, .. } = self;
        let (read_through, streams) = (now - self.unread, 0..stock.streams() as u8);
        let mut round =
            PullRound { now, read_through, stock, source: &source, backoff, link, pulls: Pulls::new() };
        for (stream, cursor) in streams.clone().zip(&*cursors) {
            let is_left_out = cursor.newest_offered(now) > stock.held(stream).highest();
            prober.probe(stream, is_left_out, &mut round);
        }
        round.backoff.ordered_frames += round.pulls.len();
        // A whole region pulls its backlog at once, and may share a link on which the answers queue. Members share none.
        gaps.pull(&mut round, if self.is_in_overlay { LONGEST_QUEUE } else { LONGEST_QUEUE / 4 });
        if round.link.is_some() && self.next_order <= now {
            self.next_order = next_beat(now);
            // A lease needs every stream, so a few frames of one must not wait for the whole backlog of another.
            let mut streams = PerIntake::from_iter(streams.filter(|_| !state.is_catching_up));
            streams
                .sort_by_cached_key(|&stream| cursors[usize::from(stream)].frames(now, stock.held(stream)));
            for stream in streams {
                cursors[usize::from(stream)].pull(stream, gaps, state.is_confirmed, &mut round);
            }
        }
        round.pulls
    }
}
