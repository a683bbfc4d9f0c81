//! Decides when a frame is lost, and asks for it. It follows QUIC's loss detection (RFC 9002).
//!
//! A frame is lost once it has been known to exist for the loss delay. Each source is then given its own round trip to
//! supply it, and the waits back off.

use std::cmp::Reverse;
use std::time::Duration;

use larkspur_types::Time;
use larkspur_types::position::{MAX_INTAKES, PerIntake, Position};
use larkspur_types::span::{Span, SpanSet};

use super::backoff::MAX_TRIES;
use super::pace::repair_bytes;
use super::round::{PullReason, PullRound, PullSource};
use crate::pacer::Precedence;
use crate::stock::{FrameStock, LONG_GAP_FRAMES, SHORT_GAP_FRAMES, has_long_gap};
use crate::subscription::Spacing;
use crate::timing::{LEAST_SPACING, OTHER_WAY_AWAITED_FOR};

const MAX_WANTS: usize = 512;

/// How far a node is behind, which decides how much pulls leave to catch-up.
#[derive(Clone, Copy, Default)]
pub struct CatchUpState {
    /// Catch-up is reading a long gap.
    pub is_catching_up: bool,
    pub is_confirmed: bool,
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

#[derive(Default)]
pub(super) struct Gaps {
    /// The most urgent is last.
    wants: Vec<WantedSpan>,
    /// For each stream, how long the other way may take to bring a frame that one has lost.
    pub spacings: PerIntake<Spacing>,
    /// Pulls share datagrams as pushes do, so each round of them is followed by a short rest.
    rests_until: Time,
    /// For each stream, the newest frame of a backlog that was pulled too late to be fresh.
    newest_stale: [Position; MAX_INTAKES],
}

impl Gaps {
    pub fn spacing(&self, stream: u8) -> Duration {
        self.spacings.get(usize::from(stream)).map_or(Duration::ZERO, |spacing| spacing.duration())
    }

    pub fn wanted(&self, stream: u8) -> SpanSet {
        let mut wanted = SpanSet::default();
        self.wants.iter().filter(|want| want.stream == stream).for_each(|want| wanted.insert(want.span));
        wanted
    }

    pub fn due(&self) -> Time {
        self.wants.iter().map(|want| want.due.max(self.rests_until)).fold(Time::NEVER, Time::min)
    }

    /// Notes that the frames in `span` exist. Those that the node lacks are pulled from `earliest` on, once the other way
    /// has had its time.
    pub fn notice(
        &mut self,
        earliest: Time,
        (stream, span): (u8, Span),
        holder: Option<PullSource>,
        state: CatchUpState,
        stock: &impl FrameStock,
    ) {
        let (held, spacing) = (stock.held(stream), self.spacing(stream));
        if span.is_empty() || held.contains(span) {
            return;
        }
        // Of a long gap only the newest frames are pulled. They may have been issued since the heal, or open an epoch.
        let newest = span.through.max(held.highest());
        let left = match state.is_catching_up || has_long_gap(held, newest) {
            true => Position(newest.0.saturating_sub(LONG_GAP_FRAMES / 2))
                .max(self.newest_stale[usize::from(stream)]),
            false => Position(0),
        };
        // What a node found missing in its socket after a pause is as old as the rest, and no peer holds it any more.
        self.wants.retain(|want| state.is_confirmed || want.stream != stream || want.span.through > left);
        let (due, settled) =
            (earliest + spacing.min(OTHER_WAY_AWAITED_FOR).max(spacing * 3 / 5), self.wanted(stream));
        let lacking = stock.holes(stream, span).into_iter().flat_map(|hole| settled.gaps(hole));
        // Chunks leave no short gaps, and a backlog that is being pushed on does.
        let is_short = |it: Span| state.is_confirmed && !state.is_catching_up && it.len() <= SHORT_GAP_FRAMES;
        let lacking =
            lacking.map(|it| if is_short(it) { it } else { Span { after: it.after.max(left), ..it } });
        let wants = lacking.filter(|span| !span.is_empty()).map(|span| {
            let is_backlog = left > Position(0) && span.len() > SHORT_GAP_FRAMES;
            WantedSpan { stream, span, holder, is_backlog, tries: 0, due, ordered_bytes: 0 }
        });
        self.wants.extend(wants.take(MAX_WANTS));
        let age = |want: &WantedSpan| stock.held(want.stream).highest().0.saturating_sub(want.span.through.0);
        self.wants.sort_by_cached_key(|want| Reverse(age(want)));
        self.wants.drain(..self.wants.len().saturating_sub(MAX_WANTS));
    }

    /// A backlog is pulled only as far back as its frames can still be on time. A chunk crosses a link once for a whole
    /// region, and a repair once for each feeder.
    pub fn leave_older(&mut self, stream: u8, stale: Position) {
        let is_older =
            |want: &WantedSpan| want.is_backlog && want.stream == stream && want.span.after < stale;
        if self.wants.iter().any(is_older) {
            let newest_stale = &mut self.newest_stale[usize::from(stream)];
            *newest_stale = stale.max(*newest_stale);
            self.wants.retain(|want| !is_older(want) || want.span.through > stale);
            self.wants.iter_mut().filter(|want| is_older(want)).for_each(|want| want.span.after = stale);
        }
    }

    /// The newest part of a backlog is asked for again after `backlog_retry` at the soonest.
    pub fn pull(&mut self, round: &mut PullRound<impl FrameStock>, backlog_retry: Duration) {
        let PullRound { now, read_through, stock, source, .. } = *round;
        self.wants.retain(|want| {
            !stock.held(want.stream).contains(want.span)
                && (want.tries < MAX_TRIES || want.due > read_through)
        });
        if self.rests_until > read_through || self.wants.iter().all(|want| want.due > read_through) {
            return;
        }
        let (loss_delay, window) = (round.backoff.loss_delay(), round.backoff.window());
        // Taking those nearly due as well lets them share a request.
        let soon = read_through + loss_delay / 3;
        let on_order = self.wants.iter().filter(|want| want.due > soon).map(|want| want.ordered_bytes).sum();
        let mut room = window.saturating_sub(on_order);
        let (mut wants, mut remainders) = (std::mem::take(&mut self.wants), Vec::new());
        let spacing = wants.iter().map(|want| self.spacing(want.stream)).min().unwrap_or_default();
        self.rests_until = now + (spacing / 2).min(loss_delay);
        // The most urgent go first, since the newest frames can still be on time.
        for want in wants.iter_mut().rev().filter(|want| want.tries < MAX_TRIES) {
            let (stream, need) = (want.stream, PullReason::Gap { stream: want.stream });
            // A request is going anyway, so a gap need not wait for the other way.
            if want.due > soon + self.spacing(stream) * u32::from(want.tries == 0) {
                continue;
            }
            let frame_bytes = if round.link.is_some() {
                repair_bytes(stream, stock)
            } else {
                stock.mean_frame_bytes(stream)
            };
            let reserved = if want.span.len() > SHORT_GAP_FRAMES { window / 2 } else { 0 };
            let Some(asked) = want.holder.or_else(|| source(need, want.tries)) else {
                (want.tries, want.due) = (want.tries + 1, now + loss_delay);
                continue;
            };
            let link = round.link.filter(|_| asked.round_trip > LEAST_SPACING);
            let priority = if want.is_backlog { Precedence::Backlog } else { Precedence::Repair };
            let frames = match link {
                Some(link) => (link.room(now, priority) >> round.backoff.steps).div_ceil(frame_bytes),
                None => room.saturating_sub(reserved) / frame_bytes,
            } as u64;
            (want.due, want.ordered_bytes) = (now + loss_delay, 0);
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
            want.ordered_bytes =
                round.order(asked.address, stream, stock.holes(stream, want.span)) * frame_bytes;
            room = room.saturating_sub(want.ordered_bytes);
            // The answer queues behind all that is on order.
            let queue =
                link.and(round.link.as_mut()).map(|link| link.spend(now, want.ordered_bytes, priority));
            // A far source is not waited for if the next is nearer, unless it has said that it holds the frames.
            let next = source(need, want.tries).filter(|_| !is_offered && link.is_none());
            let round_trip = next.map_or(asked.round_trip, |next| next.round_trip.min(asked.round_trip));
            let least = if want.is_backlog { backlog_retry } else { Duration::ZERO };
            want.due = now
                + queue.unwrap_or_default()
                + round.backoff.timeout(round_trip, want.tries - 1).max(least);
        }
        remainders.append(&mut wants);
        self.wants = remainders.split_off(remainders.len().saturating_sub(MAX_WANTS));
    }
}
