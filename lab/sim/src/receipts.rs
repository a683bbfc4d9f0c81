//! Publishers who ask after their purges until a receipt says `done`.

use std::collections::BTreeMap;

use larkspur_protocol::{Position, PurgeId};
use larkspur_scenario::{Attempt, MILLISECOND, Micros, Owner, Receipt, SavedId};

use crate::publishers::one_way_us;
use crate::stage::Stage;

const LEAST_GAP_US: Micros = 10 * MILLISECOND;
/// The gap between questions grows to this share of the time waited.
const GAP_DIVISOR: Micros = 50;
/// It does not grow for as long as a receipt may be promised to take.
const PROMISED_US: Micros = 10_000 * MILLISECOND;
/// Any intake must answer truly, so after this long a publisher also asks the others in turn.
const PATIENCE_US: Micros = 1000 * MILLISECOND;

#[derive(Default)]
pub struct Receipts {
    /// By the time of the next question, and the request's ID.
    open: BTreeMap<(Micros, u64), Inquiry>,
    answered: Vec<Receipt>,
}

struct Inquiry {
    id: PurgeId,
    owner: Owner,
    city: usize,
    /// The one that acknowledged it.
    intake: usize,
    questions: usize,
    since_us: Micros,
}

impl Receipts {
    pub fn watch(
        &mut self,
        attempt: &Attempt,
        SavedId { stream, position, frames, index }: SavedId,
        owner: Owner,
    ) {
        let id = PurgeId { stream, position: Position(position), frames, index };
        let inquiry = Inquiry {
            id,
            owner,
            questions: 0,
            city: attempt.city,
            intake: attempt.intake,
            since_us: attempt.ended_us,
        };
        self.open.insert((attempt.ended_us, attempt.request), inquiry);
    }

    /// `is_done` asks one intake now.
    pub fn ask(&mut self, stage: &Stage, now_us: Micros, is_done: impl Fn(usize, PurgeId, Owner) -> bool) {
        while let Some(entry) = self.open.first_entry().filter(|entry| entry.key().0 <= now_us) {
            let ((_, request), mut inquiry) = entry.remove_entry();
            let Inquiry { id, owner, city, intake, questions, since_us } = inquiry;
            let waited_us = now_us - since_us;
            let other =
                (waited_us > PATIENCE_US).then(|| (intake + questions) % stage.plan.world.intakes().len());
            let says_done = |&intake: &usize| {
                stage.plan.schedule.publisher_reaches(city, intake, now_us) && is_done(intake, id, owner)
            };
            if let Some(intake) = [intake].into_iter().chain(other).find(says_done) {
                self.answered
                    .push(Receipt { request, done_us: Some(now_us + one_way_us(stage, city, intake)) });
                continue;
            }
            inquiry.questions += 1;
            let gap_us = if waited_us < PROMISED_US { LEAST_GAP_US } else { waited_us / GAP_DIVISOR };
            self.open.insert((now_us + gap_us, request), inquiry);
        }
    }

    pub fn finish(mut self) -> Vec<Receipt> {
        self.answered.extend(self.open.into_keys().map(|(_, request)| Receipt { request, done_us: None }));
        self.answered
    }
}
