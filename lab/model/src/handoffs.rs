//! What a removed intake that has run all along hands over of one stream, when the present logs have dropped it.
//!
//! It may have been put back to a snapshot, and have acknowledged other frames in the same places among former voters.
//! A frame's link stands for all frames up to it, so here it is that list.

use stateright::{Model, Property};

pub const NONE_IS_LOST: &str = "each frame that only former voters have saved is handed over";
pub const NONE_IS_REVIVED: &str =
    "no frame is handed over that it had reported, unless it has gone back since";
const HANDS_OVER_A_PART: &str = "some of its frames are handed over, and some are known";

const MOST_FRAMES: usize = 4;

/// The rules that a test can remove, one at a time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum HandoffRule {
    /// The present intakes keep the last frame that a peer had reported when it fell silent.
    SilenceIsNoted,
    /// That frame counts only if the removed intake has the same link in its place.
    NamedByLink,
}

#[derive(Clone, Debug)]
pub struct Handoffs {
    pub without: Option<HandoffRule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum SavedBy {
    Present,
    Former,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Logs {
    present: Vec<SavedBy>,
    removed: Vec<SavedBy>,
    /// How many frames it last reported.
    reported: usize,
    is_cut_off: bool,
    has_gone_back: bool,
    /// Once the handoff is over: how many of its first frames it has left out.
    known: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Save,
    Sync,
    Report,
    CutOff,
    GoBack,
    SaveAmongFormerVoters,
    HandOff,
}

impl Model for Handoffs {
    type State = Logs;
    type Action = Action;

    fn init_states(&self) -> Vec<Logs> {
        vec![Logs::default()]
    }

    fn actions(&self, logs: &Logs, actions: &mut Vec<Action>) {
        use Action::*;
        let (present, removed) = (logs.present.len(), logs.removed.len());
        let all = [
            (Save, present < MOST_FRAMES),
            (Sync, !logs.is_cut_off && removed < present),
            (Report, !logs.is_cut_off),
            (CutOff, true),
            (GoBack, logs.is_cut_off && removed > 0),
            (SaveAmongFormerVoters, logs.is_cut_off && removed < MOST_FRAMES),
            (HandOff, logs.is_cut_off),
        ];
        actions.extend(all.into_iter().filter(|it| it.1 && logs.known.is_none()).map(|it| it.0));
    }

    fn next_state(&self, logs: &Logs, action: Action) -> Option<Logs> {
        let mut next = logs.clone();
        match action {
            Action::Save => next.present.push(SavedBy::Present),
            Action::Sync => next.removed.push(SavedBy::Present),
            Action::Report => next.reported = logs.removed.len(),
            Action::CutOff => next.is_cut_off = true,
            Action::GoBack => next.has_gone_back = next.removed.pop().is_some(),
            Action::SaveAmongFormerVoters => next.removed.push(SavedBy::Former),
            Action::HandOff => {
                let noted = (self.without != Some(HandoffRule::SilenceIsNoted)).then_some(logs.reported);
                let is_shared = |&count: &usize| {
                    let is_same =
                        |own| own == &logs.present[..count] || self.without == Some(HandoffRule::NamedByLink);
                    logs.removed.get(..count).is_some_and(is_same)
                };
                next.known = noted.into_iter().chain([0, logs.present.len()]).filter(is_shared).max();
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NONE_IS_LOST, |_, logs| {
                logs.known.is_none_or(|known| !logs.removed[..known].contains(&SavedBy::Former))
            }),
            Property::<Self>::always(NONE_IS_REVIVED, |_, logs| {
                logs.has_gone_back || logs.known.is_none_or(|known| known >= logs.reported)
            }),
            Property::<Self>::sometimes(HANDS_OVER_A_PART, |_, logs| {
                logs.known.is_some_and(|known| (1..logs.removed.len()).contains(&known))
            }),
        ]
    }
}
