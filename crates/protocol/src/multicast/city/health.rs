//! How promptly a member is answered. Loss, jitter and a slow processor all show in that, at either end.
//!
//! A member's own fault sets it apart from the other members. To find the head's, a member that has missed an
//! answer asks a witness together with the head, and compares the two. A fault of the whole city shows in neither.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_types::Time;

use crate::contact::Source;
use crate::timing::{ANSWER_LATE_AFTER, MEMBER_SILENT_AFTER, PROMPT_ANSWER};
use crate::wire::Score;

/// Chance alone makes a fifth of this difference in misses, at the worst rate of loss.
const LEAST_MARGIN: f32 = 1.0 / 3.0;
/// The weight of each ask in the averages.
const GAIN: f32 = 1.0 / 32.0;
const LOST: f32 = 1.0;
/// Chance loses many answers and delays few, so a late one is stronger evidence.
const LATE: f32 = 3.0;
/// With a greater share of late witnesses, the load is the whole city's, or this member's own.
const MOST_LATE_WITNESSES: f32 = 0.08;

/// A node that misses more is unfit, if its peers miss `usual`. Late answers make more noise than lost ones, so
/// the margin grows with them.
pub(super) fn most_misses(usual: Score) -> Score {
    Score(usual.0.saturating_add(usual.max(Score::new(LEAST_MARGIN)).0))
}

/// The newest ask to the head.
struct Trial {
    asked: Time,
    cost: f32,
    has_witness: bool,
}

/// An ask to a witness that has yet to be answered.
struct WitnessAsk {
    address: SocketAddr,
    asked: Time,
    late_at: Time,
    /// It is in another city, so it says nothing of this one's load.
    is_far: bool,
}

#[derive(Default)]
pub(super) struct Health {
    trial: Option<Trial>,
    witnesses: Vec<WitnessAsk>,
    misses: f32,
    /// How many of those a witness did not miss.
    head_blame: f32,
    /// How many asks had a witness in the city that answered late.
    late_witnesses: f32,
    /// Is reported on top of the misses, and fades as they do.
    handicap: f32,
    /// The head's answers have all been late, from the ask that was sent at this time on.
    late_since: Option<Time>,
    /// When the ask was sent that a witness answered last, if that answer was prompt.
    witnessed: Option<Time>,
}

impl Health {
    /// For a head that has failed its city, so that it is not given duties again at once.
    pub fn poor() -> Self {
        Self { handicap: LATE, ..Self::default() }
    }

    /// Without those that are the head's fault.
    pub fn misses(&self) -> Score {
        Score::new(self.own_misses() + self.handicap)
    }

    pub fn blames_head(&self) -> bool {
        !self.is_congested() && Score::new(self.misses) > most_misses(Score::new(self.own_misses()))
    }

    /// Enough to take a spare, though not to depose the head. One late answer will do, since loss delays none.
    pub fn doubts_head(&self) -> bool {
        self.late_since.is_some() || self.head_blame > LEAST_MARGIN / 2.0
    }

    fn own_misses(&self) -> f32 {
        self.misses - self.head_blame
    }

    /// Another head would be no faster then, and a spare would only add to the load.
    fn is_congested(&self) -> bool {
        self.late_witnesses > MOST_LATE_WITNESSES
    }

    /// Whether that may be so. A late head is no evidence until a witness has been prompt.
    pub fn is_overloaded(&self) -> bool {
        self.is_congested() || self.late_since > self.witnessed
    }

    /// A member that hears everyone badly is slower to call anyone dead, as in Lifeguard.
    pub fn stretch(&self, wait: Duration) -> Duration {
        wait.mul_f32(1.0 + 2.0 * self.own_misses().max(f32::from(self.is_congested())).powi(2))
    }

    pub fn needs_witness(&self) -> bool {
        self.misses > LEAST_MARGIN || self.trial.as_ref().is_some_and(|trial| trial.cost > 0.0)
    }

    pub fn ask(&mut self, now: Time, witness: Option<Source>, is_far: bool) {
        let next = Trial { asked: now, cost: LOST, has_witness: witness.is_some() };
        if let Some(Trial { cost, has_witness, .. }) = self.trial.replace(next) {
            self.misses += GAIN * (cost - self.misses);
            self.handicap -= GAIN * self.handicap;
            self.late_witnesses -= GAIN * self.late_witnesses;
            // A witness counts as lost until it answers.
            self.head_blame += GAIN * (if has_witness { cost - LOST } else { 0.0 } - self.head_blame);
        }
        self.witnesses.retain(|ask| now - ask.asked < MEMBER_SILENT_AFTER);
        if let Some(Source { address, round_trip }) = witness {
            self.witnesses.push(WitnessAsk {
                address,
                asked: now,
                late_at: now + round_trip + PROMPT_ANSWER,
                is_far,
            });
        }
    }

    pub fn hear(&mut self, now: Time, (from, asked): (SocketAddr, Time), is_from_head: bool) {
        let cost = |late_at| if now <= late_at { 0.0 } else { LATE };
        if is_from_head {
            self.late_since = (now - asked > ANSWER_LATE_AFTER).then(|| self.late_since.unwrap_or(asked));
            let trial = self.trial.iter_mut().filter(|trial| trial.asked == asked);
            trial.for_each(|trial| trial.cost = cost(asked + PROMPT_ANSWER));
        } else if let Some(index) =
            self.witnesses.iter().position(|it| (it.address, it.asked) == (from, asked))
        {
            let WitnessAsk { late_at, is_far, .. } = self.witnesses.swap_remove(index);
            self.head_blame += GAIN * (LOST - cost(late_at));
            self.late_witnesses += GAIN * f32::from(!is_far && now > late_at);
            self.witnessed = (now <= late_at).then_some(asked);
        }
    }
}
