//! How many pieces a reader may have on order from one source.
//!
//! The pace keeps queues short on a link that drops what it cannot carry. But it has a floor, and a link with a deep
//! buffer drops nothing until its queue is seconds long. Every answer then comes too late, and is asked for again. The
//! window bounds what a reader can put into any queue: it starts small, and stops growing at a deep one.
//!
//! A delay that others cause passes by itself, and a smaller window would only slow the reader. So the window halves
//! only when the delay stands, or is so long that sources would soon seem silent.

use std::time::Duration;

use larkspur_types::Time;

use crate::messages::PIECES_IN_A_FETCH;
use crate::timing::{DEEP_QUEUEING, HARMFUL_QUEUEING, LONG_WAIT, QUEUE_STANDS_AFTER, ROUND_TRIPS_KEPT_FOR};

/// About as many as TCP begins with. A whole region begins at once, with several sources each, and may share one link.
const FIRST_PIECES: usize = 12;
/// What three round trips would make of that.
const HURRIED_PIECES: usize = 64 * FIRST_PIECES;
/// A piece that comes shows the loss of those before it.
const LEAST_PIECES: usize = 4;
/// A slow source is kept this busy.
const LEAST_PIECES_FOR_A_SLOW_SOURCE: usize = 3 * PIECES_IN_A_FETCH;
/// So many late answers in a row are no accident.
const LEAST_STREAK: usize = 3;

pub(crate) struct Window {
    pieces: f32,
    /// What it had when it last halved, and when that was.
    too_many: f32,
    halved: Time,
    /// When the answers began to come from a deep queue, and how many have.
    streak: Option<(Time, usize)>,
    has_met_queue: bool,
    /// The part of the delay that stayed when it asked for next to nothing. The path has grown by that.
    path_growth: Duration,
}

/// What the first piece of an answer shows.
pub(crate) struct Sample {
    pub asked: Time,
    pub pieces: usize,
    pub waited_at_source: Duration,
    /// How much longer the round trip took than the least that is known.
    pub delay: Duration,
}

impl Window {
    pub fn new() -> Self {
        Self {
            pieces: FIRST_PIECES as f32,
            too_many: 0.0,
            halved: Time::ZERO,
            streak: None,
            has_met_queue: false,
            path_growth: Duration::ZERO,
        }
    }

    pub fn pieces(&self) -> usize {
        self.pieces as usize
    }

    pub fn skip_slow_start(&mut self) {
        if !self.has_met_queue {
            self.pieces = self.pieces.max(HURRIED_PIECES as f32);
        }
    }

    pub fn has_met_queue(&self) -> bool {
        self.has_met_queue
    }

    /// A request is no longer than this, so that several are always under way.
    pub fn longest_request(&self) -> usize {
        (self.pieces() / 3).min(PIECES_IN_A_FETCH)
    }

    pub fn measure(&mut self, now: Time, on_order: usize, sample: Sample) {
        let answered = sample.pieces as f32;
        self.path_growth = self.path_growth.min(sample.delay);
        let queueing = sample.delay - self.path_growth;
        if queueing > DEEP_QUEUEING {
            return self.meet_queue(now, on_order, sample);
        }
        self.streak = None;
        if sample.waited_at_source > LONG_WAIT {
            // In a long line of requests, lost pieces and urgent blobs would wait too.
            let least = self.pieces.min(LEAST_PIECES_FOR_A_SLOW_SOURCE as f32);
            self.pieces = (self.pieces - answered / 2.0).max(least);
        } else if 2 * on_order > self.pieces() {
            // In a round trip it grows fourfold, or by an eighth while a queue is near.
            let is_near_queue = self.pieces < 2.0 * self.too_many || queueing > DEEP_QUEUEING / 2;
            self.pieces += answered * if is_near_queue { 0.125 } else { 3.0 };
        }
    }

    fn meet_queue(&mut self, now: Time, on_order: usize, Sample { asked, delay, .. }: Sample) {
        let (began, answers) = self.streak.get_or_insert((now, 0));
        *answers += 1;
        let began = *began;
        // Earlier requests say nothing of the present window.
        if *answers < LEAST_STREAK || now - began < DEEP_QUEUEING / 2 || asked < self.halved {
            return;
        }
        self.has_met_queue = true;
        if self.pieces() > LEAST_PIECES {
            // Each halving needs a stand of its own, or a slow swing would take more than the window regains.
            let stands = now - self.halved.max(began) >= QUEUE_STANDS_AFTER;
            if !stands && delay - self.path_growth <= HARMFUL_QUEUEING {
                return;
            }
            self.too_many = self.pieces.min(on_order as f32);
            (self.pieces, self.halved) = ((self.too_many / 2.0).max(LEAST_PIECES as f32), now);
        } else if asked - self.halved > ROUND_TRIPS_KEPT_FOR {
            (self.path_growth, self.too_many, self.has_met_queue) = (delay, 0.0, false);
        }
    }
}
