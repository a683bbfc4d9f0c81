//! Congestion control: how fast a reader asks. It has one pace for each source, and one for all of them together.
//!
//! Loss alone means nothing, since a link that loses a tenth may be idle. Nor does one late answer, since a machine may
//! have stalled. Only a queue makes a streak of them late, and only behind a queue does loss count.
//!
//! | Answers | The next pace |
//! |---|---|
//! | A streak is later than they lately were, or much of it is lost: a queue | A little less than what came |
//! | A streak is only later than the path allowed before: it may be longer now | A little more |
//! | Enough have been on time | Four times as much, or a little more while it is near where it last met a queue |
//!
//! A busy host's network stack has queues that no reader can drain, and they look just the same until one overflows.
//! So delay alone slows a reader only to a floor, and each overflow lowers that.

use std::time::Duration;

use larkspur_types::{Time, TokenBucket};

use crate::timing::{BULK_BURST, TARGET_QUEUEING};

/// Enough to notice that a link has been mended.
const LEAST_BYTES_PER_S: f32 = 16e3;
/// The highest floor. 100 MB then take 3 s.
const FLOOR_BYTES_PER_S: f32 = 32e6;
/// So many late answers in a row are no accident.
const LEAST_STREAK: usize = 4;
/// Among fewer, an overflow cannot be told from chance. On a thin link each answer is a single piece.
const LEAST_PIECES_JUDGED: usize = 32;
/// What "a little" multiplies or divides by.
const STEP: f32 = 1.25;
/// Far from any queue that it has met. Each leap takes a round trip.
const LEAP: f32 = 4.0;

/// How one request was answered.
#[derive(Clone, Copy)]
pub(crate) struct Answer {
    pub asked: Time,
    /// `None` if no piece came.
    pub delay: Option<Delay>,
    pub pieces_sent: usize,
    pub pieces_come: usize,
    pub piece_bytes: usize,
}

/// How much longer the way back took than it lately has, and the round trip than the least that is known.
#[derive(Clone, Copy)]
pub(crate) struct Delay {
    pub grown: Duration,
    pub standing: Duration,
}

pub(crate) struct Pace {
    bucket: TokenBucket,
    bytes_per_s: f32,
    most_bytes_per_s: f32,
    /// About what came when it last met a queue.
    safe_bytes_per_s: f32,
    floor_bytes_per_s: f32,
    has_overflowed: bool,
    /// Earlier requests say nothing of the present pace.
    changed: Time,
    /// On time, since then.
    answered_bytes: usize,
    streak: Streak,
}

/// Since the last answer that was on time.
#[derive(Default)]
struct Streak {
    began: Option<Time>,
    answers: usize,
    /// Those behind a queue that has grown.
    behind_growth: usize,
    pieces_sent: usize,
    pieces_come: usize,
}

impl Pace {
    pub fn new(now: Time, bytes_per_s: f32, most_bytes_per_s: f32) -> Self {
        let mut pace = Self {
            bucket: TokenBucket::default(),
            bytes_per_s: 0.0,
            most_bytes_per_s,
            safe_bytes_per_s: 0.0,
            floor_bytes_per_s: FLOOR_BYTES_PER_S,
            has_overflowed: false,
            changed: now,
            answered_bytes: 0,
            streak: Streak::default(),
        };
        pace.set(now, bytes_per_s);
        pace
    }

    /// For a link of which nothing is known. A thinner one is flooded for a round trip.
    pub fn cautious(now: Time, most_bytes_per_s: f32) -> Self {
        Self::new(now, FLOOR_BYTES_PER_S / LEAP, most_bytes_per_s)
    }

    fn set(&mut self, now: Time, bytes_per_s: f32) {
        self.bytes_per_s = bytes_per_s.max(LEAST_BYTES_PER_S).min(self.most_bytes_per_s);
        self.bucket.set_rate(self.bytes_per_s as u64, BULK_BURST);
        (self.changed, self.answered_bytes) = (now, 0);
    }

    /// Whether it has ever met a queue that lost much.
    pub fn has_overflowed(&self) -> bool {
        self.has_overflowed
    }

    pub fn ready_at(&self) -> Time {
        self.bucket.ready_at()
    }

    /// So many bytes make a burst that the link can queue.
    pub fn burst_bytes(&self) -> usize {
        (self.bytes_per_s * TARGET_QUEUEING.as_secs_f32()) as usize
    }

    pub fn spend(&mut self, now: Time, bytes: usize) {
        self.bucket.spend(now, bytes);
    }

    pub fn measure(&mut self, now: Time, answer: Answer) {
        if answer.asked < self.changed {
            return;
        }
        let streak = &mut self.streak;
        let Some(delay) = answer.delay else {
            // It may be the request that was lost.
            streak.pieces_sent += 1;
            return;
        };
        streak.pieces_sent += answer.pieces_sent;
        streak.pieces_come += answer.pieces_come;
        if delay.standing <= TARGET_QUEUEING {
            self.streak = Streak::default();
            let step = if self.bytes_per_s < 2.0 * self.safe_bytes_per_s { STEP.sqrt() } else { LEAP };
            // By then a pace that is one step too high would have built a queue.
            let is_proven = self.answered_bytes as f32 * (step.min(STEP) - 1.0) >= self.burst_bytes() as f32;
            if is_proven && self.bytes_per_s < self.most_bytes_per_s {
                self.set(now, self.bytes_per_s * step);
                self.floor_bytes_per_s = self.floor_bytes_per_s.max(self.bytes_per_s / (2.0 * LEAP));
                self.floor_bytes_per_s = self.floor_bytes_per_s.min(FLOOR_BYTES_PER_S);
            } else {
                self.answered_bytes += answer.pieces_sent * answer.piece_bytes;
            }
            return;
        }
        streak.answers += 1;
        streak.behind_growth += usize::from(delay.grown > TARGET_QUEUEING);
        let lasted = now - *streak.began.get_or_insert(now);
        let is_unclear = streak.pieces_come < streak.pieces_sent && streak.pieces_sent < LEAST_PIECES_JUDGED;
        if !is_unclear && streak.answers >= LEAST_STREAK && lasted >= TARGET_QUEUEING {
            self.follow_queue(now);
        }
    }

    fn follow_queue(&mut self, now: Time) {
        let streak = std::mem::take(&mut self.streak);
        let share_come = streak.pieces_come as f32 / streak.pieces_sent.max(1) as f32;
        let come = self.bytes_per_s * share_come;
        // A few pieces more or less are chance.
        let overflows = (streak.pieces_come + LEAST_STREAK) as f32 * STEP < streak.pieces_sent as f32;
        if overflows {
            self.has_overflowed = true;
            self.floor_bytes_per_s = self.floor_bytes_per_s.min(come / 2.0);
        }
        if !overflows && streak.behind_growth < streak.answers {
            return self.set(now, self.bytes_per_s * STEP);
        }
        // The window keeps a queue from growing deep, so half a step is enough to drain it.
        self.set(now, (come / STEP.sqrt()).max(self.floor_bytes_per_s.min(self.bytes_per_s)));
        // While a queue drains the pace falls below what the link can carry.
        self.safe_bytes_per_s =
            if overflows { come } else { (self.safe_bytes_per_s / STEP).clamp(come, 2.0 * come) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many kB it asks for in the third second. For each millisecond, `trouble` gives how much the delay has grown,
    /// how much stands, and how many pieces in ten come.
    fn kilobytes(trouble: impl Fn(u32) -> (u64, u64, usize)) -> usize {
        let (mut pace, mut kilobytes) = (Pace::new(Time::ZERO, 4e7, 1e8), 0);
        for step in 0..3000 {
            let now = Time::ZERO + Duration::from_millis(1) * step;
            let mut pieces_sent = 0;
            while pace.ready_at() <= now {
                pieces_sent += 10;
                pace.spend(now, 1000);
                kilobytes += usize::from(step >= 2000);
            }
            let (grown_ms, standing_ms, tenths) = trouble(step);
            let [grown, standing] = [grown_ms, standing_ms].map(Duration::from_millis);
            let delay = Some(Delay { grown, standing });
            if pieces_sent > 0 {
                let pieces_come = pieces_sent * tenths / 10;
                pace.measure(now, Answer { asked: now, delay, pieces_sent, pieces_come, piece_bytes: 100 });
            }
        }
        kilobytes
    }

    #[test]
    fn loss_alone_late_moments_and_a_longer_path_do_not_slow_it() {
        assert!(kilobytes(|_| (0, 0, 2)) >= 99_000);
        assert!(kilobytes(|step| if step % 8 == 0 { (0, 0, 9) } else { (30, 30, 9) }) >= 99_000);
        assert!(kilobytes(|_| (0, 30, 9)) >= 99_000);
    }

    #[test]
    fn a_queue_that_it_cannot_drain_slows_it_and_one_that_overflows_nearly_stops_it_until_that_is_gone() {
        assert!((31_900..32_100).contains(&kilobytes(|_| (30, 30, 9))));
        assert!(kilobytes(|_| (0, 30, 5)) < 20);
        assert!(kilobytes(|step| if step < 500 { (30, 30, 2) } else { (0, 0, 9) }) >= 99_000);
    }
}
