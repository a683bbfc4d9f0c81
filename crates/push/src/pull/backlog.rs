//! Reads a thin link's backlog from the parents' frame buffer, oldest first, with the room that all else leaves.
//!
//! The cursor is simply the oldest frame that the node lacks and has not ordered. So parents keep no state for it, a change
//! of parent costs nothing, and a frame that is lost is the next to be ordered. The lease advances as the cursor does.

use larkspur_types::Time;
use larkspur_types::position::Position;
use larkspur_types::span::{Span, SpanSet};

use super::backoff::MAX_TRIES;
use super::gaps::Gaps;
use super::pace::repair_bytes;
use super::round::{PullReason, PullRound};
use crate::pacer::Precedence;
use crate::stock::{FrameStock, SHORT_GAP_FRAMES, has_long_gap};
use crate::timing::{BEAT, LATE_AFTER, LONGEST_QUEUE, OFFER_KEPT_FOR};

/// It looks no further ahead. An offer may be false, and a gap that spans a change of epoch is vast.
const MOST_FRAMES: u64 = 1 << 16;

#[derive(Default)]
pub(super) struct BacklogCursor {
    /// The newest frame that another city has offered, and when. An offer lapses, since it may be false.
    offered: (Position, Time),
    /// What is on order, with when its answer should come and when that is overdue.
    orders: Vec<(Span, [Time; 2])>,
    /// The node's prefix, and since when it has been there with a frame lacking.
    stuck: (Position, Time),
}

impl BacklogCursor {
    pub fn hear_offer(&mut self, now: Time, through: Position) {
        if through >= self.newest_offered(now) {
            self.offered = (through, now);
        }
    }

    pub fn newest_offered(&self, now: Time) -> Position {
        if now - self.offered.1 < OFFER_KEPT_FOR { self.offered.0 } else { Position(0) }
    }

    /// From the oldest frame that it would order to the newest that it knows of.
    pub fn reach(&self, now: Time, held: &SpanSet) -> Span {
        let through = self.newest_offered(now).max(held.highest());
        match held.prefix() {
            // The node has yet to learn where it begins.
            Position(0) => Span { after: Position(through.0.saturating_sub(SHORT_GAP_FRAMES)), through },
            after => Span { after, through: through.min(Position(after.0.saturating_add(MOST_FRAMES))) },
        }
    }

    /// How many frames it has yet to read.
    pub fn frames(&self, now: Time, held: &SpanSet) -> u64 {
        held.gaps(self.reach(now, held)).map(Span::len).sum()
    }

    /// How often the source should have changed, since the oldest frame fails to come.
    fn tries(&mut self, now: Time, held: &SpanSet) -> u8 {
        if self.stuck.0 != held.prefix() || self.orders.is_empty() && now - self.stuck.1 > OFFER_KEPT_FOR {
            self.stuck = (held.prefix(), now);
        }
        (now - self.stuck.1).div_duration_f32(LONGEST_QUEUE * 3 / 2) as u8
    }

    /// Orders the oldest frames that are not among the `gaps`, as far as the link has room.
    pub fn pull(
        &mut self,
        stream: u8,
        gaps: &Gaps,
        is_confirmed: bool,
        round: &mut PullRound<impl FrameStock>,
    ) -> Option<()> {
        let (now, stock, held) = (round.now, round.stock, round.stock.held(stream));
        let (tries, reach, frame_bytes) =
            (self.tries(now, held), self.reach(now, held), repair_bytes(stream, stock));
        let mut frames = round.link.as_ref()?.room(now, Precedence::Backlog).div_ceil(frame_bytes) as u64;
        // After an outage a whole region may lack the same frames, and share a link. Catch-up fetches them only once.
        let is_outage =
            || !is_confirmed && !self.is_ordering(now - LONGEST_QUEUE) && has_long_gap(held, reach.through);
        if frames == 0 || reach.is_empty() || is_outage() {
            return None;
        }
        let asked = (round.source)(PullReason::Backlog { stream }, tries)?;
        let overdue = now + round.backoff.timeout(asked.round_trip, tries.min(MAX_TRIES)) + LATE_AFTER;
        let mut wanted = gaps.wanted(stream);
        self.orders.retain(|&(_, [_, overdue])| overdue > round.read_through);
        self.orders.iter().for_each(|&(span, _)| wanted.insert(span));
        let holes = stock.holes(stream, reach).into_iter().flat_map(|hole| wanted.gaps(hole));
        let spans = Vec::from_iter(holes.take(round.spans_left(asked.address)).map_while(|span| {
            let taken = span.len().min(frames);
            frames -= taken;
            (taken > 0).then_some(Span { through: Position(span.after.0 + taken), ..span })
        }));
        self.orders.extend(spans.iter().map(|&span| (span, [now + asked.round_trip + BEAT, overdue])));
        let bytes = round.order(asked.address, stream, spans) * frame_bytes;
        round.link.as_mut()?.spend(now, bytes, Precedence::Backlog);
        Some(())
    }

    /// When a frame that is on order should have come.
    pub fn expected(&self, position: Position) -> Option<Time> {
        let order = self.orders.iter().find(|(span, _)| span.after < position && position <= span.through);
        order.map(|&(_, [expected, _])| expected)
    }

    pub fn is_ordering(&self, read_through: Time) -> bool {
        self.orders.last().is_some_and(|&(_, [_, due])| due > read_through)
    }
}
