//! Hands out a link's room by strict priority.
//!
//! A pacer counts the bytes that cross a link, and so knows how long the link's queue would be. Each priority may add to
//! that queue only up to a depth of its own. So while a higher one keeps the link busy, a lower one gets nothing.

use std::time::Duration;

use larkspur_types::Time;

use crate::timing::LONGEST_QUEUE;

/// The lowest is first. Gossip and leases are not paced: a pacer's rate leaves them their room.
#[derive(Clone, Copy, PartialEq)]
pub enum Precedence {
    Backlog,
    SecondWay,
    Sums,
    FirstWay,
    Repair,
}

impl Precedence {
    /// The least keeps a link busy from one beat to the next, and the most fits a router's usual queue of 50 ms.
    fn depth(self) -> Duration {
        Duration::from_millis([6, 12, 18, 24, 36][self as usize])
    }
}

#[derive(Clone, Copy)]
pub struct Pacer {
    /// It is infinite for a link that needs no pacing.
    bytes_per_s: f32,
    /// Of the link. A sender with a small share may run further ahead of it, since its bursts add less to the queue.
    share: f32,
    /// When all that has been counted will have been sent.
    free_at: Time,
}

impl Default for Pacer {
    fn default() -> Self {
        Self { bytes_per_s: f32::INFINITY, share: 1.0, free_at: Time::ZERO }
    }
}

impl Pacer {
    pub(crate) fn set_rate(&mut self, link_bytes_per_s: f32, share: f32) {
        (self.bytes_per_s, self.share) = ((link_bytes_per_s * share).max(1.0), share.clamp(0.25, 1.0));
    }

    pub(crate) fn bytes_per_s(&self) -> f32 {
        self.bytes_per_s
    }

    /// How many bytes may be added now.
    pub(crate) fn room(&self, now: Time, priority: Precedence) -> usize {
        let left = (now + priority.depth().div_f32(self.share)) - self.free_at.max(now);
        (left.as_secs_f32() * self.bytes_per_s) as usize
    }

    pub fn admits(&self, now: Time, priority: Precedence) -> bool {
        self.free_at <= now || self.room(now, priority) > 0
    }

    /// Returns how long the queue is then. The push is counted only until it has shut itself out, so that it cannot
    /// starve repairs.
    pub fn spend(&mut self, now: Time, bytes: usize, priority: Precedence) -> Duration {
        let most = match priority {
            Precedence::Backlog | Precedence::Repair => LONGEST_QUEUE,
            _ => (Precedence::FirstWay.depth() + Precedence::Repair.depth()) / 2,
        };
        let takes = Duration::from_secs_f32((bytes as f32 / self.bytes_per_s).min(1.0));
        self.free_at = (self.free_at.max(now) + takes).min(now + most.div_f32(self.share)).max(self.free_at);
        self.free_at - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_priority_gets_what_the_higher_ones_leave() {
        let sent_kb = |offered: [usize; 3]| {
            let (mut pacer, mut sent) = (Pacer { bytes_per_s: 1e6, ..Pacer::default() }, [0; 3]);
            for now in (0..10_000).map(|ms| Time::ZERO + Duration::from_millis(ms)) {
                for (at, priority) in
                    [(2, Precedence::Backlog), (1, Precedence::FirstWay), (0, Precedence::Repair)]
                {
                    let bytes = offered[at].min(pacer.room(now, priority));
                    pacer.spend(now, bytes, priority);
                    sent[at] += bytes;
                }
            }
            sent.map(|bytes| (bytes + 50_000) / 100_000 * 10)
        };
        assert_eq!(sent_kb([100, 500, 5000]), [100, 500, 400]);
        assert_eq!(sent_kb([300, 5000, 5000]), [300, 700, 0]);
    }
}
