//! What is still owed once a sweep has stood in for a hard purge that was to be sent twice.
//!
//! Two of three intakes had saved the request. Each may come back with it, on an empty disk, on an old disk that nobody
//! notices, or never.

use stateright::{Model, Property};

use super::INTAKES;

pub const SECOND_IS_OWED: &str = "the second sweep is waived only once a holder has passed the request on";
pub const IS_WAIVED: &str = "the second sweep can be waived";

/// The rules that a test can remove, one at a time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SweepRule {
    /// The last sweep is waived only on the word of all voters.
    EveryVotersWord,
    /// An intake that has lost its log gives no word, even after a restart.
    LossIsStored,
}

#[derive(Clone, Debug)]
pub struct Sweeps {
    pub without: Option<SweepRule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Voter {
    holds_request: bool,
    has_lost_log: bool,
    has_sweep: bool,
    has_given_word: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Debts {
    voters: [Voter; INTAKES],
    is_waived: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SweepAction {
    SaveSweep,
    GiveWord,
    Waive,
    Restart,
}

impl Model for Sweeps {
    type State = Debts;
    type Action = (usize, SweepAction);

    /// If both holders' disks are old and nobody notices, nothing shows that there ever was a request.
    fn init_states(&self) -> Vec<Debts> {
        let old = Voter::default();
        let (kept, empty) = (Voter { holds_request: true, ..old }, Voter { has_lost_log: true, ..old });
        let holders = [[kept, kept], [kept, old], [kept, empty], [old, empty], [empty, empty]];
        holders
            .map(|[one, other]| Debts { voters: [one, other, Voter::default()], ..Debts::default() })
            .into()
    }

    fn actions(&self, _: &Debts, actions: &mut Vec<Self::Action>) {
        use SweepAction::*;
        for own in 0..INTAKES {
            actions.extend([SaveSweep, GiveWord, Waive, Restart].map(|it| (own, it)));
        }
    }

    fn next_state(&self, debts: &Debts, (own, action): Self::Action) -> Option<Debts> {
        use SweepAction::*;
        let lacks = |rule| self.without == Some(rule);
        let silent = debts.voters.iter().filter(|voter| !voter.has_given_word).count();
        let mut next = debts.clone();
        let voter = &mut next.voters[own];
        match action {
            SaveSweep => voter.has_sweep = true,
            GiveWord if voter.has_sweep && !voter.has_lost_log => voter.has_given_word = true,
            Waive if silent <= usize::from(lacks(SweepRule::EveryVotersWord)) => next.is_waived = true,
            Restart => voter.has_lost_log &= !lacks(SweepRule::LossIsStored),
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SECOND_IS_OWED, |_, debts| {
                !debts.is_waived || debts.voters.iter().any(|it| it.holds_request && it.has_given_word)
            }),
            Property::<Self>::sometimes(IS_WAIVED, |_, debts| debts.is_waived),
        ]
    }
}
