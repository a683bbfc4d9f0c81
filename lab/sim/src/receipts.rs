//! Publishers that poll for a receipt until it says `done`.

use std::collections::BTreeMap;

use larkspur_protocol::{Position, PurgeId};
use larkspur_scenario::{Attempt, MILLISECOND, Micros, Owner, Receipt, SavedId};

use crate::publishers::one_way_us;
use crate::shared::Shared;

const LEAST_GAP_US: Micros = 10 * MILLISECOND;
/// The gap between polls grows to this share of the time waited.
const GAP_DIVISOR: Micros = 50;
/// The gap stays at its least until this long has passed, so that promised times are measured closely.
const PROMISED_US: Micros = 10_000 * MILLISECOND;
/// Any intake must answer truly, so after this long a publisher also asks the others in turn.
const PATIENCE_US: Micros = 1000 * MILLISECOND;

#[derive(Default)]
pub struct Receipts {
    /// By the time of the next poll, and the request's ID.
    open: BTreeMap<(Micros, u64), ReceiptPoll>,
    answered: Vec<Receipt>,
}

struct ReceiptPoll {
    id: PurgeId,
    owner: Owner,
    city: usize,
    /// The intake that acknowledged the request.
    intake: usize,
    polls: usize,
    since_us: Micros,
}

impl Receipts {
    pub fn watch(
        &mut self,
        attempt: &Attempt,
        SavedId { stream, position, frames, index }: SavedId,
        owner: Owner,
    ) {
        let id = PurgeId { stream, position: Position(position), frames, index, branch: 0 };
        let poll = ReceiptPoll {
            id,
            owner,
            polls: 0,
            city: attempt.city,
            intake: attempt.intake,
            since_us: attempt.ended_us,
        };
        self.open.insert((attempt.ended_us, attempt.request), poll);
    }

    /// `is_done` asks one intake now.
    pub fn ask(&mut self, shared: &Shared, now_us: Micros, is_done: impl Fn(usize, PurgeId, Owner) -> bool) {
        while let Some(entry) = self.open.first_entry().filter(|entry| entry.key().0 <= now_us) {
            let ((_, request), mut poll) = entry.remove_entry();
            let ReceiptPoll { id, owner, city, intake, polls, since_us } = poll;
            let waited_us = now_us - since_us;
            let other =
                (waited_us > PATIENCE_US).then(|| (intake + polls) % shared.plan.world.intakes().len());
            let says_done = |&intake: &usize| {
                shared.plan.schedule.publisher_reaches(city, intake, now_us) && is_done(intake, id, owner)
            };
            if let Some(intake) = [intake].into_iter().chain(other).find(says_done) {
                self.answered
                    .push(Receipt { request, done_us: Some(now_us + one_way_us(shared, city, intake)) });
                continue;
            }
            poll.polls += 1;
            let gap_us = if waited_us < PROMISED_US { LEAST_GAP_US } else { waited_us / GAP_DIVISOR };
            self.open.insert((now_us + gap_us, request), poll);
        }
    }

    pub fn finish(mut self) -> Vec<Receipt> {
        self.answered.extend(self.open.into_keys().map(|(_, request)| Receipt { request, done_us: None }));
        self.answered
    }
}
