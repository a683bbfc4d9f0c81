//! Publishers who ask after their purges until a receipt says `done`.

use std::collections::BTreeMap;

use larkspur_lab::{Attempt, MILLISECOND, Micros, Receipt, SavedId};
use larkspur_protocol::{Position, PurgeId};

use crate::publishers::one_way_us;
use crate::stage::Stage;

const LEAST_GAP_US: Micros = 10 * MILLISECOND;
/// The gap between questions grows to this share of the time waited.
const GAP_DIVISOR: Micros = 50;
/// Any intake must answer truly, so after this long a publisher asks them all in turn.
const PATIENCE_US: Micros = 2000 * MILLISECOND;

#[derive(Default)]
pub struct Receipts {
    /// By the time of the next question, and the request's ID.
    open: BTreeMap<(Micros, u64), Inquiry>,
    answered: Vec<Receipt>,
}

struct Inquiry {
    id: PurgeId,
    city: usize,
    intake: usize,
    since_us: Micros,
}

impl Receipts {
    pub fn watch(&mut self, attempt: &Attempt, SavedId { stream, position, frames, index }: SavedId) {
        let id = PurgeId { stream, position: Position(position), frames, index };
        let inquiry = Inquiry { id, city: attempt.city, intake: attempt.intake, since_us: attempt.ended_us };
        self.open.insert((attempt.ended_us, attempt.request), inquiry);
    }

    /// `is_done` asks one intake now.
    pub fn ask(&mut self, stage: &Stage, now_us: Micros, is_done: impl Fn(usize, PurgeId) -> bool) {
        while let Some(entry) = self.open.first_entry().filter(|entry| entry.key().0 <= now_us) {
            let ((_, request), mut inquiry) = entry.remove_entry();
            let Inquiry { id, city, intake, since_us } = inquiry;
            if stage.plan.schedule.publisher_reaches(city, intake, now_us) && is_done(intake, id) {
                self.answered
                    .push(Receipt { request, done_us: Some(now_us + one_way_us(stage, city, intake)) });
                continue;
            }
            if now_us - since_us > PATIENCE_US {
                inquiry.intake = (intake + 1) % stage.plan.world.intakes().len();
            }
            self.open
                .insert((now_us + LEAST_GAP_US.max((now_us - since_us) / GAP_DIVISOR), request), inquiry);
        }
    }

    pub fn finish(mut self) -> Vec<Receipt> {
        self.answered.extend(self.open.into_keys().map(|(_, request)| Receipt { request, done_us: None }));
        self.answered
    }
}
