//! How long pulls wait, and how much they may have on order. Both follow what earlier pulls have brought.

use std::time::Duration;

use crate::timing::{LEAST_SPACING, REPAIR_GRACE};

/// After this many tries, only a digest that offers the frame starts another.
pub(super) const MAX_TRIES: u8 = 8;
/// The most bytes on order. Each step halves it, and doubles every wait.
const WINDOW_BYTES: usize = 192 << 10;
pub(super) const MAX_STEPS: u32 = 4;
/// A parent that is heard this soon after a probe was only late, as on a machine whose threads wait for cores. Each
/// such probe lengthens the waits, by up to this, and each review shortens them. That leaves about two a second.
pub(super) const MOST_HESITATION: Duration = Duration::from_millis(32);

#[derive(Default)]
pub(super) struct Backoff {
    pub steps: u32,
    /// What is added to the wait before a probe or a further try, since parents have often been only late.
    pub hesitation: Duration,
    /// How long answers from other cities wait on the way in. A pull that is repeated sooner only lengthens that.
    pub queue: Duration,
    /// These three counts are since the last review.
    pub pushed_frames: usize,
    pub ordered_frames: usize,
    pub repaired_frames: usize,
}

impl Backoff {
    /// What is allowed for a peer's delay in sending, and for the reordering of datagrams.
    pub fn loss_delay(&self) -> Duration {
        REPAIR_GRACE * (1 << self.steps)
    }

    pub fn window(&self) -> usize {
        WINDOW_BYTES >> self.steps
    }

    /// How long to wait for a source. Tries go round a few sources, so the wait doubles at every second one.
    pub fn timeout(&self, round_trip: Duration, tries: u8) -> Duration {
        let queue = if round_trip > LEAST_SPACING { self.queue } else { Duration::ZERO };
        (round_trip + queue) * 9 / 8 + self.loss_delay() * (1 << (u32::from(tries) / 2)) + self.hesitation
    }

    /// A probe was needless.
    pub fn hesitate(&mut self) {
        self.hesitation = (self.hesitation * 3 / 2 + REPAIR_GRACE).min(MOST_HESITATION);
    }

    /// Backs off while much is ordered in vain. Then nodes are slow or the link is full, and asking more makes it worse.
    /// It goes by single steps, since half a second without a path would otherwise slow the repair after it for a whole one.
    pub fn review(&mut self) {
        self.hesitation = self.hesitation * 4 / 5;
        let [pushed, ordered, repaired] =
            [&mut self.pushed_frames, &mut self.ordered_frames, &mut self.repaired_frames]
                .map(std::mem::take);
        let is_wasteful = ordered.saturating_sub(repaired) > usize::from(MAX_TRIES) + (pushed + repaired) / 2;
        self.steps = if is_wasteful { MAX_STEPS.min(self.steps + 1) } else { self.steps.saturating_sub(1) };
    }
}
