//! What intakes copy of each other's endings, when one request and the memo of its repeat outlive the logs.
//!
//! One intake at a time is down. It comes back on its own disk or a new one, and the next goes only once it has copied.
//! The request can reach a new disk at any time, since nodes keep a quiet stream's last frames for good. Timing is left
//! to [the other model](super), so a repeat is sent and saved in one step, and every intake in touch reads its memo.

use stateright::{Model, Property};

use super::INTAKES;

pub const IS_NOT_DROPPED: &str = "no intake has word that the request is finished before its repeat is saved";
pub const IS_NOT_REVIVED: &str = "a repeat that was made while the logs had its request is not made again";
pub const WAITS_FOR_NO_DEAD: &str = "an intake that has copied from every peer in touch may act";
const OUTLIVES_EVERY_DISK: &str =
    "the request is known to be finished when every disk is newer than the logs";

/// The rules that a test can remove, one at a time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum EndingRule {
    /// An intake says nothing of its own about frames that it has given up.
    OnlyWhatItHasRead,
    /// Nor about a request that still waits.
    OnlyWhatDoesNotWait,
    /// It makes no repeat until it has copied.
    CopiedBeforeActing,
    /// What it has copied outlasts its process.
    Stored,
    /// It tells others what it has copied too.
    PassedOn,
    /// It waits for no peer that is out of touch.
    OnlyPeersInTouch,
}

#[derive(Clone, Debug)]
pub struct Endings {
    pub without: Option<EndingRule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Copier {
    /// Its log has had the request, and so it knows whether that waits.
    has_read: bool,
    /// Its disk has the request, and no memo of its repeat.
    is_waiting: bool,
    has_word: bool,
    copied_from: [bool; INTAKES],
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Fleet {
    intakes: [Copier; INTAKES],
    down: Option<usize>,
    /// The logs have dropped the request. If it waited, they have a copy.
    has_lost_request: bool,
    has_lost_memo: bool,
    has_outwaited_logs: bool,
    repeats: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Stop(usize),
    Start {
        is_new_disk: bool,
    },
    RestartAll,
    Expire,
    /// From a node's memory, or a copy in the log.
    GetRequest(usize),
    Copy {
        to: usize,
        from: usize,
    },
    Repeat(usize),
}

impl Fleet {
    fn up(&self) -> impl Iterator<Item = usize> {
        (0..INTAKES).filter(|&it| self.down != Some(it))
    }

    fn has_copied(&self, own: usize) -> bool {
        self.up().all(|peer| peer == own || self.intakes[own].copied_from[peer])
    }
}

impl Endings {
    fn lacks(&self, rule: EndingRule) -> bool {
        self.without == Some(rule)
    }

    fn may_act(&self, fleet: &Fleet, own: usize) -> bool {
        let has_all = (0..INTAKES).all(|peer| peer == own || fleet.intakes[own].copied_from[peer]);
        self.lacks(EndingRule::CopiedBeforeActing)
            || fleet.has_copied(own) && (has_all || !self.lacks(EndingRule::OnlyPeersInTouch))
    }

    fn says_finished(&self, intake: Copier) -> bool {
        (intake.has_read || self.lacks(EndingRule::OnlyWhatItHasRead))
            && (!intake.is_waiting || self.lacks(EndingRule::OnlyWhatDoesNotWait))
            || intake.has_word && !self.lacks(EndingRule::PassedOn)
    }

    fn restart(&self, intake: &mut Copier) {
        intake.copied_from = Default::default();
        intake.has_word &= !self.lacks(EndingRule::Stored);
    }
}

impl Model for Endings {
    type State = Fleet;
    type Action = Action;

    fn init_states(&self) -> Vec<Fleet> {
        let intakes = [Copier { has_read: true, is_waiting: true, ..Copier::default() }; INTAKES];
        vec![Fleet { intakes, ..Fleet::default() }]
    }

    fn actions(&self, fleet: &Fleet, actions: &mut Vec<Action>) {
        actions.extend([Action::RestartAll, Action::Expire]);
        if fleet.down.is_some() {
            actions.extend([false, true].map(|is_new_disk| Action::Start { is_new_disk }));
        } else if fleet.up().all(|it| fleet.has_copied(it)) {
            actions.extend(fleet.up().map(Action::Stop));
        }
        for own in fleet.up() {
            let Copier { has_read, is_waiting, has_word, .. } = fleet.intakes[own];
            actions.extend(fleet.up().filter(|&from| from != own).map(|from| Action::Copy { to: own, from }));
            actions.extend(
                (!has_read && (fleet.repeats == 0 || fleet.has_lost_memo)).then_some(Action::GetRequest(own)),
            );
            let is_due = is_waiting && !has_word && self.may_act(fleet, own) && fleet.repeats < 2;
            actions.extend(is_due.then_some(Action::Repeat(own)));
        }
    }

    fn next_state(&self, fleet: &Fleet, action: Action) -> Option<Fleet> {
        let mut next = fleet.clone();
        let has_memo = fleet.repeats > 0 && !fleet.has_lost_memo;
        match action {
            Action::Stop(own) => next.down = Some(own),
            Action::Start { is_new_disk } => {
                let intake = &mut next.intakes[next.down.take()?];
                if is_new_disk {
                    let has_read = !fleet.has_lost_request;
                    *intake = Copier { has_read, is_waiting: has_read, ..Copier::default() };
                }
                self.restart(intake);
                intake.is_waiting &= !has_memo;
            }
            Action::RestartAll => next.intakes.iter_mut().for_each(|it| self.restart(it)),
            Action::Expire => {
                (next.has_lost_request, next.has_lost_memo) = (true, fleet.repeats > 0);
                next.has_outwaited_logs |= fleet.repeats == 0;
            }
            Action::GetRequest(own) => next.intakes[own].is_waiting = true,
            Action::Copy { to, from } => {
                next.intakes[to].has_word |= self.says_finished(fleet.intakes[from]);
                next.intakes[to].copied_from[from] = true;
            }
            Action::Repeat(_) => {
                (next.repeats, next.has_lost_memo) = (fleet.repeats + 1, false);
                fleet.up().for_each(|own| next.intakes[own].is_waiting = false);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(IS_NOT_DROPPED, |_, fleet| {
                fleet.repeats > 0 || fleet.intakes.iter().all(|it| !it.has_word)
            }),
            Property::<Self>::always(IS_NOT_REVIVED, |_, fleet| {
                fleet.repeats < 2 || fleet.has_outwaited_logs
            }),
            Property::<Self>::always(WAITS_FOR_NO_DEAD, |rules, fleet| {
                fleet.up().all(|own| !fleet.has_copied(own) || rules.may_act(fleet, own))
            }),
            Property::<Self>::sometimes(OUTLIVES_EVERY_DISK, |_, fleet| {
                fleet.has_lost_memo && fleet.intakes.iter().all(|it| !it.has_read && it.has_word)
            }),
        ]
    }
}
