//! The tail-loss probe. In a spell of loss, or when a parent dies, nothing comes that could reveal a gap. So a node whose
//! parent misses the time that it named asks others for whatever is new.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;
use larkspur_types::position::{MAX_INTAKES, Position};
use larkspur_types::span::Span;

use super::backoff::{Backoff, MAX_TRIES, MOST_HESITATION};
use super::round::{MAX_SPANS_IN_A_PULL, PullReason, PullRound, PullSource};
use crate::pacer::Precedence;
use crate::stock::{FrameStock, LONG_GAP_FRAMES};
use crate::timing::{BEAT, LATE_AFTER, next_beat};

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
        let (parent, last_pushed, probes, first_probed, stand_in) = Default::default();
        Self { parent, last_pushed, due: Time::NEVER, probes, first_probed, round_trip: BEAT, stand_in }
    }
}

#[derive(Default)]
pub(super) struct Prober([SilenceWatch; MAX_INTAKES]);

impl Prober {
    pub fn last_pushed(&self, stream: u8) -> Time {
        self.0[usize::from(stream)].last_pushed
    }

    pub fn is_probing(&self, stream: u8) -> bool {
        self.0[usize::from(stream)].probes > 0
    }

    pub fn due(&self) -> Time {
        self.0.iter().map(|watch| watch.due).fold(Time::NEVER, Time::min)
    }

    pub fn hear_pushed(&mut self, now: Time, from: SocketAddr, stream: u8) {
        let watch = &mut self.0[usize::from(stream)];
        (watch.parent, watch.last_pushed) = (Some(from), now);
    }

    /// A feeder or an intake has other parents for each stream, so in the overlay a packet says nothing of the rest.
    pub fn hear_packet(
        &mut self,
        now: Time,
        (from, next_ms): (SocketAddr, u8),
        streams: usize,
        is_in_overlay: bool,
        backoff: &mut Backoff,
    ) {
        let is_its = |watch: &SilenceWatch| !is_in_overlay || watch.parent == Some(from);
        if self.0.iter().any(|it| is_its(it) && it.probes > 0 && now - it.first_probed < MOST_HESITATION) {
            backoff.hesitate();
        }
        let overdue = now + Duration::from_millis(next_ms.into()) + backoff.loss_delay() + backoff.hesitation;
        let due = match (next_ms, is_in_overlay) {
            (0, _) => Time::NEVER,
            (_, true) => next_beat(overdue),
            (_, false) => overdue,
        };
        for watch in self.0[..streams].iter_mut().filter(|watch| is_its(watch)) {
            *watch = SilenceWatch { parent: Some(from), due, probes: 0, stand_in: None, ..*watch };
        }
    }

    pub fn hear_loss(&mut self, from: SocketAddr) {
        self.0.iter_mut().filter(|it| it.parent == Some(from)).for_each(|it| it.probes = 0);
    }

    /// While probes bring what the parent does not, they go on.
    pub fn hear_repaired(
        &mut self,
        now: Time,
        from: SocketAddr,
        stream: u8,
        is_thin: bool,
        backoff: &Backoff,
    ) {
        let SilenceWatch { parent, round_trip, .. } = self.0[usize::from(stream)];
        // Another city may be late with the other streams.
        let is_near = round_trip < BEAT;
        let soon = now + backoff.timeout(between_probes(round_trip, is_thin), 0);
        for watch in self.0.iter_mut().filter(|watch| watch.probes > 0 && watch.parent == parent) {
            let stand_in = watch.stand_in.or(Some(from).filter(|_| is_near));
            *watch = SilenceWatch { due: watch.due.min(soon), probes: 1, stand_in, ..*watch };
        }
        let own = &mut self.0[usize::from(stream)];
        own.stand_in = Some(from).filter(|_| own.probes > 0);
    }

    /// Probes for a stream if that is due. A stream that `is_left_out` of the push is silent on purpose.
    pub fn probe(
        &mut self,
        stream: u8,
        is_left_out: bool,
        round: &mut PullRound<impl FrameStock>,
    ) -> Option<()> {
        let (now, stock, watch) = (round.now, round.stock, &mut self.0[usize::from(stream)]);
        if watch.due > round.read_through {
            return None;
        }
        watch.due = Time::NEVER;
        // Behind a long queue the push is only late, and the answer would repeat all that the queue holds.
        if watch.probes >= MAX_TRIES || round.backoff.queue >= LATE_AFTER || is_left_out {
            return None;
        }
        let PullSource { address, round_trip } = match watch.stand_in.filter(|_| watch.probes < MAX_TRIES / 2)
        {
            Some(address) => PullSource { address, round_trip: watch.round_trip },
            None => (round.source)(PullReason::News { stream }, watch.probes)?,
        };
        let due = now + round.backoff.timeout(between_probes(round_trip, round.link.is_some()), watch.probes);
        let first_probed = if watch.probes == 0 { now } else { watch.first_probed };
        *watch = SilenceWatch { due, probes: watch.probes + 1, first_probed, round_trip, ..*watch };

        let bytes =
            round.link.map_or(2 * round.backoff.window(), |link| link.room(now, Precedence::FirstWay));
        let frames = (bytes / stock.mean_frame_bytes(stream)).clamp(1, LONG_GAP_FRAMES as usize) as u64;
        let (after, reach) =
            (stock.held(stream).highest(), |it: Position, frames| Position(it.0.saturating_add(frames)));
        let holes = stock.holes(stream, Span { after, through: reach(after, LONG_GAP_FRAMES) });
        let cut = |hole: Span| Span { through: hole.through.min(reach(hole.after, frames)), ..hole };
        let newest = holes.into_iter().rev().take(MAX_SPANS_IN_A_PULL / MAX_INTAKES);
        round.pulls.entry(address).or_default().extend(newest.map(|hole| (stream, cut(hole))));
        Some(())
    }
}

/// The pause between probes. Their answers overlap, so at most three may be on their way, and one on a thin link.
fn between_probes(round_trip: Duration, is_thin: bool) -> Duration {
    BEAT.max(if is_thin { round_trip } else { round_trip / 3 })
}
