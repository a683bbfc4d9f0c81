//! Reads a thin link's backlog from the parents' history, oldest first, with the room that all else leaves.
//!
//! The cursor is simply the oldest frame that the node lacks and has not ordered. So parents keep no state for it, a change
//! of parent costs nothing, and a frame that is lost is the next to be ordered. The lease advances as the cursor does.

use larkspur_types::Time;
use larkspur_types::position::Position;
use larkspur_types::span::{Span, SpanSet};

use crate::stock::{FrameStock, SHORT_GAP_FRAMES};
use crate::timing::{LONGEST_QUEUE, OFFER_KEPT_FOR};

/// It looks no further ahead. An offer may be false, and a gap that spans a change of epoch is vast.
const MOST_FRAMES: u64 = 1 << 16;

#[derive(Default)]
pub(crate) struct BacklogCursor {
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

    /// How often the source should have changed, since the oldest frame fails to come.
    pub fn tries(&mut self, now: Time, held: &SpanSet) -> u8 {
        if self.stuck.0 != held.prefix() || self.orders.is_empty() && now - self.stuck.1 > OFFER_KEPT_FOR {
            self.stuck = (held.prefix(), now);
        }
        (now - self.stuck.1).div_duration_f32(LONGEST_QUEUE * 3 / 2) as u8
    }

    /// The oldest spans that are not `wanted` otherwise, with so many `frames` in all. They are on order until `due`.
    pub fn order(
        &mut self,
        (now, read_through): (Time, Time),
        due: [Time; 2],
        (stream, stock): (u8, &impl FrameStock),
        mut wanted: SpanSet,
        (most_spans, mut frames): (usize, u64),
    ) -> Vec<Span> {
        self.orders.retain(|&(_, [_, due])| due > read_through);
        self.orders.iter().for_each(|&(span, _)| wanted.insert(span));
        let holes = stock.holes(stream, self.reach(now, stock.held(stream)));
        let spans = Vec::from_iter(
            holes.into_iter().flat_map(|hole| wanted.gaps(hole)).take(most_spans).map_while(|span| {
                let taken = span.len().min(frames);
                frames -= taken;
                (taken > 0).then_some(Span { through: Position(span.after.0 + taken), ..span })
            }),
        );
        self.orders.extend(spans.iter().map(|&span| (span, due)));
        spans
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
