use std::time::Duration;

use larkspur_types::{Time, TokenBucket};

use crate::timing::TAIL_PROBE_BURST;

/// After so many probes the silence is a lull or a death, which gossip and the head deal with.
const MAX_PROBES: u32 = 8;
/// On an overloaded machine every parent seems silent, and more requests would only make it worse.
const PROBES_PER_S: u64 = 30;

/// Notices when a busy parent falls silent. In a spell of loss nothing arrives that could reveal a gap.
pub(super) struct TailLossProbe {
    patience: Duration,
    last_push: Time,
    probes: u32,
    due: Time,
    budget: TokenBucket,
}

impl TailLossProbe {
    pub fn new() -> Self {
        Self {
            patience: Duration::ZERO,
            last_push: Time::ZERO,
            probes: 0,
            due: Time::NEVER,
            budget: TokenBucket::new(PROBES_PER_S, TAIL_PROBE_BURST),
        }
    }

    pub fn hear_push(&mut self, now: Time, next_ms: u8, jitter: Duration) {
        self.patience = Duration::from_millis(next_ms.into()) * 9 / 8;
        (self.last_push, self.probes) = (now, 0);
        self.due = if next_ms == 0 { Time::NEVER } else { now + self.patience + 2 * jitter };
    }

    pub fn due(&self) -> Time {
        self.due
    }

    /// If it is time to ask another node for new frames, how many times that was done in this silence.
    pub fn take(&mut self, now: Time) -> Option<u32> {
        if self.due > now {
            return None;
        }
        self.probes += 1;
        let wait = ((now - self.last_push) / 3).max(self.patience / 2);
        self.due = if self.probes < MAX_PROBES { now + wait } else { Time::NEVER };
        self.budget.is_ready(now).then(|| {
            self.budget.spend(now, 1);
            self.probes - 1
        })
    }
}
