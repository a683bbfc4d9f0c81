//! Whether what an intake hears of servers, or fails to hear, says anything about them.

use std::time::Duration;

use larkspur_base::timing::{BACKLOG_READ_WITHIN, STALLED_AFTER};
use larkspur_types::Time;

#[derive(Default)]
pub(super) struct Hearing {
    /// When the intake last ran.
    awake: Option<Time>,
    /// When its last stall began, and by when it will have read what queued meanwhile.
    stall: (Time, Time),
    /// When it was last stalled, starting or without a majority.
    impaired: Time,
}

impl Hearing {
    /// A time at which the sender of a message that is read `now` was still there.
    pub fn date(&mut self, now: Time) -> Time {
        let awake = self.awake.replace(now).unwrap_or(now);
        if now - awake >= STALLED_AFTER {
            let began = if awake < self.stall.1 { self.stall.0 } else { awake };
            (self.stall, self.impaired) = ((began, now + BACKLOG_READ_WITHIN), now);
        }
        if now < self.stall.1 { self.stall.0 } else { now }
    }

    /// Servers that ask another intake are heard only through that one.
    pub fn tick(&mut self, now: Time, has_majority: bool) {
        self.date(now);
        if !has_majority {
            self.impaired = now;
        }
    }

    /// Whether it has been running and in touch for so long.
    pub fn has_lasted(&self, now: Time, time: Duration) -> bool {
        self.awake.is_some_and(|awake| now - awake < STALLED_AFTER) && now - self.impaired >= time
    }
}
