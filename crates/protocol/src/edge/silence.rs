use std::time::Duration;

use larkspur_purge::Time;

use crate::Tuning;
use crate::budget::Budget;

/// After these the silence is a lull or a death, which gossip and the head deal with.
const MAX_ALARMS: u32 = 8;
/// On an overloaded machine every parent seems silent, and more requests would only make it worse.
const ALARMS_PER_S: u64 = 30;

/// Notices when a busy parent falls silent. In a spell of loss nothing arrives that could reveal a gap.
pub(super) struct Silence {
    patience: Duration,
    last_push: Time,
    alarms: u32,
    due: Time,
    budget: Budget,
}

impl Silence {
    pub fn new(tuning: &Tuning) -> Self {
        Self {
            patience: Duration::from_micros(tuning.repeat_after_us.max(2 * tuning.city_spacing_us) * 9 / 8),
            last_push: Time::ZERO,
            alarms: 0,
            due: Time::NEVER,
            budget: Budget::new(ALARMS_PER_S, Duration::from_secs(1)),
        }
    }

    pub fn hear_push(&mut self, now: Time, jitter: Duration) {
        (self.last_push, self.alarms, self.due) = (now, 0, now + self.patience + 2 * jitter);
    }

    pub fn due(&self) -> Time {
        self.due
    }

    /// If it is time to ask another node for new frames, how many times that was done in this silence.
    pub fn take_alarm(&mut self, now: Time) -> Option<u32> {
        if self.due > now {
            return None;
        }
        self.alarms += 1;
        let wait = ((now - self.last_push) / 3).max(self.patience / 2);
        self.due = if self.alarms < MAX_ALARMS { now + wait } else { Time::NEVER };
        self.budget.is_ready(now).then(|| {
            self.budget.spend(now, 1);
            self.alarms - 1
        })
    }
}
