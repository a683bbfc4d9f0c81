//! Saving, confirmation, leases and receipts while the voters change.
//!
//! There is one purge, and one confirmation that never learns of it, on which a server may hold a lease. The other models
//! show that these are safe wherever majorities meet, so this one asks only whether they do. A report may arrive at any
//! later time, so whatever an intake has once said under a roster counts for good, unless its disk is wiped.
//! A change to the table behaves as the purge does, and a bare majority's recovery as the confirmation.

use larkspur_protocol::Voters;
use stateright::{Model, Property};

pub const CONFIRMATION_IS_TRUE: &str =
    "no confirmation lacks a purge that was acknowledged before it was asked";
pub const DONE_IS_TRUE: &str = "no lease lacks a purge whose receipt has said done";
/// Guards against a search that is safe because it is stuck.
pub const ALL_CHANGES_MADE: &str = "the last roster is chosen, and a receipt says done";

const MAX_INTAKES: usize = 6;

/// The rules that a test can remove, one at a time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// An intake that is joining or leaving makes up no majority.
    OnlyVoters,
    /// A report counts only with those who have the same voters.
    SameVoters,
    /// An intake names its voters only once they are on its disk.
    VotersOnDisk,
    /// The voters change only once present ones hold what a majority of them has answered.
    CatchingUp,
    /// It takes a majority that does.
    MajorityCaughtUp,
    /// And the leases from before then have run out.
    LeasesRunOut,
    /// An empty disk makes up no majority until its intake has recovered.
    SoundDisks,
}

#[derive(Clone, Debug)]
pub struct Bounds {
    /// The voters of each roster in turn.
    pub rosters: &'static [&'static [u8]],
    pub wipes: u8,
    pub without: Option<Rule>,
}

/// A bit for each intake.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Group(u8);

impl Group {
    fn of(intakes: impl Iterator<Item = u8>) -> Self {
        Self(intakes.fold(0, |bits, intake| bits | 1 << intake))
    }

    fn has(self, intake: u8) -> bool {
        self.0 >> intake & 1 == 1
    }

    fn set(&mut self, intake: u8, is_in: bool) {
        self.0 = self.0 & !(1 << intake) | u8::from(is_in) << intake;
    }

    fn members(self) -> impl Iterator<Item = u8> {
        (0..MAX_INTAKES as u8).filter(move |&intake| self.has(intake))
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Sync(u8),
    Learn {
        intake: u8,
        roster: u8,
    },
    /// A crash takes back the last roster.
    Forget(u8),
    /// The intake has the newest roster, and is answered by a majority. It gets the purge if no majority lacks it.
    CatchUp(u8),
    Wait,
    ChooseNext,
    Ask {
        roster: u8,
    },
    Answer(u8),
    Wipe(u8),
    Recover {
        intake: u8,
        roster: u8,
    },
}

/// Reports that one intake has gathered under one roster.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Count {
    roster: u8,
    from: Group,
}

/// What a run follows of the purge. Neither bears on the other, so no run needs both.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Claim {
    Acknowledged,
    Done,
}

/// How near the next change is.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Change {
    CatchingUp(Group),
    WaitingForLeases,
    Allowed,
}

/// One that no answer has brought the purge to.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Confirmation {
    answers: Count,
    /// It was asked before a majority had caught up, so its lease ends with the wait.
    is_old: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct World {
    newest: u8,
    change: Change,
    rosters: [u8; MAX_INTAKES],
    have_purge: Group,
    recovering: Group,
    wipes: u8,
    claim: Claim,
    /// Those that bear the claim out. It is gone once they are a majority, and the claim has been made.
    reports: Option<Count>,
    confirmation: Option<Confirmation>,
}

impl Bounds {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn intakes(&self) -> impl Iterator<Item = u8> + use<> {
        0..=self.rosters.concat().into_iter().max().unwrap_or(0)
    }

    fn voters(&self, roster: u8) -> Voters {
        Voters::new(0, roster.into(), self.rosters[usize::from(roster)].iter().copied())
    }

    fn is_majority(&self, Count { roster, from }: Count) -> bool {
        match self.has(Rule::OnlyVoters) {
            true => self.voters(roster).are_most(from.members()),
            false => from.members().count() >= self.voters(roster).majority(),
        }
    }

    /// Those whose reports count under this roster at present.
    fn speakers(&self, world: &World, roster: u8) -> impl Iterator<Item = u8> {
        self.intakes().filter(move |&intake| {
            (world.rosters[usize::from(intake)] == roster || !self.has(Rule::SameVoters))
                && (self.voters(roster).contains(intake) || !self.has(Rule::OnlyVoters))
                && !(world.recovering.has(intake) && self.has(Rule::SoundDisks))
        })
    }

    /// `None` if no majority of others can answer, and otherwise whether every such majority has the purge.
    fn copy(&self, world: &World, roster: u8, without: Option<u8>) -> Option<bool> {
        let answering = || self.speakers(world, roster).filter(|&other| Some(other) != without);
        let lacking = answering().filter(|&other| !world.have_purge.has(other));
        let is_majority = |from| self.is_majority(Count { roster, from });
        is_majority(Group::of(answering())).then(|| !is_majority(Group::of(lacking)))
    }

    /// Acknowledgements and receipts come as early as they can, which only makes the invariants stricter.
    fn count(&self, world: &mut World) {
        let Some(mut count) = world.reports else { return };
        let is_held_back = |intake| world.confirmation.is_some_and(|it| it.answers.from.has(intake));
        let holders = self.speakers(world, count.roster).filter(|&intake| world.have_purge.has(intake));
        count.from.0 |= Group::of(holders.filter(|&intake| !is_held_back(intake))).0;
        world.reports = Some(count).filter(|&count| count.roster > world.newest || !self.is_majority(count));
    }

    fn is_confirmed(&self, world: &World) -> bool {
        world.confirmation.is_some_and(|it| self.is_majority(it.answers))
    }

    fn belies(&self, world: &World, claim: Claim) -> bool {
        world.claim == claim && world.reports.is_none() && self.is_confirmed(world)
    }
}

impl Model for Bounds {
    type State = World;
    type Action = Action;

    /// The purge may be acknowledged under any roster, and be done under any.
    fn init_states(&self) -> Vec<World> {
        let counts = || (0..self.rosters.len() as u8).map(|roster| Some(Count { roster, from: Group(0) }));
        let world = |claim, reports| World {
            newest: 0,
            change: Change::Allowed,
            rosters: [0; _],
            have_purge: Group(0),
            recovering: Group(0),
            wipes: self.wipes,
            claim,
            reports,
            confirmation: None,
        };
        counts()
            .flat_map(|count| [Claim::Acknowledged, Claim::Done].map(|claim| world(claim, count)))
            .collect()
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        actions.extend([Action::Wait, Action::ChooseNext]);
        actions.extend((0..=world.newest).map(|roster| Action::Ask { roster }));
        for intake in self.intakes() {
            actions.extend(
                [Action::Sync, Action::Forget, Action::CatchUp, Action::Answer, Action::Wipe]
                    .map(|it| it(intake)),
            );
            // One that does not vote under a roster only loses by learning of it.
            for roster in (0..=world.newest).filter(|&roster| self.voters(roster).contains(intake)) {
                actions.extend([Action::Learn { intake, roster }, Action::Recover { intake, roster }]);
            }
        }
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        let roster_of = |intake: u8| before.rosters[usize::from(intake)];
        match action {
            Action::Sync(intake) => world.have_purge.set(intake, true),
            Action::Learn { intake, roster } if roster > roster_of(intake) => {
                world.rosters[usize::from(intake)] = roster
            }
            Action::Forget(intake) if !self.has(Rule::VotersOnDisk) => {
                world.rosters[usize::from(intake)] = roster_of(intake).checked_sub(1)?
            }
            Action::CatchUp(intake) if self.speakers(before, before.newest).any(|it| it == intake) => {
                let Change::CatchingUp(mut from) = before.change else { return None };
                if self.has(Rule::CatchingUp) && self.copy(before, before.newest, None)? {
                    world.have_purge.set(intake, true);
                }
                from.set(intake, true);
                world.change = Change::CatchingUp(from);
                if self.is_majority(Count { roster: before.newest, from })
                    || !self.has(Rule::MajorityCaughtUp)
                {
                    world.change = Change::WaitingForLeases;
                    world.confirmation = before.confirmation.map(|it| Confirmation { is_old: true, ..it });
                }
            }
            Action::Wait if before.change == Change::WaitingForLeases => {
                world.change = Change::Allowed;
                world.confirmation.take_if(|it| it.is_old && self.has(Rule::LeasesRunOut));
            }
            Action::ChooseNext
                if before.change == Change::Allowed
                    && usize::from(before.newest) + 1 < self.rosters.len() =>
            {
                self.copy(before, before.newest, None)?;
                (world.newest, world.change) = (before.newest + 1, Change::CatchingUp(Group(0)));
            }
            // One that is asked before the acknowledgement owes nothing.
            Action::Ask { roster }
                if before.confirmation.is_none()
                    && (before.claim == Claim::Done || before.reports.is_none()) =>
            {
                world.confirmation =
                    Some(Confirmation { answers: Count { roster, from: Group(0) }, is_old: false });
            }
            Action::Answer(intake) if !before.have_purge.has(intake) && !self.is_confirmed(before) => {
                let answers = &mut world.confirmation.as_mut()?.answers;
                self.speakers(before, answers.roster).find(|&it| it == intake)?;
                answers.from.set(intake, true);
            }
            // Its answers still hold receipts back, since it settles nothing until the leases have run out.
            Action::Wipe(intake) => {
                world.wipes = before.wipes.checked_sub(1)?;
                world.rosters[usize::from(intake)] = 0;
                world.have_purge.set(intake, false);
                world.recovering.set(intake, true);
                if let Some(count) = &mut world.reports {
                    count.from.set(intake, false);
                }
                if let Change::CatchingUp(from) = &mut world.change {
                    from.set(intake, false);
                }
            }
            Action::Recover { intake, roster }
                if before.recovering.has(intake) && roster == roster_of(intake) =>
            {
                if self.copy(before, roster, Some(intake))? {
                    world.have_purge.set(intake, true);
                }
                world.recovering.set(intake, false);
            }
            _ => return None,
        }
        self.count(&mut world);
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(CONFIRMATION_IS_TRUE, |bounds: &Self, world| {
                !bounds.belies(world, Claim::Acknowledged)
            }),
            Property::always(DONE_IS_TRUE, |bounds: &Self, world| !bounds.belies(world, Claim::Done)),
            Property::sometimes(ALL_CHANGES_MADE, |bounds: &Self, world: &World| {
                usize::from(world.newest) + 1 == bounds.rosters.len()
                    && world.claim == Claim::Done
                    && world.reports.is_none()
            }),
        ]
    }
}
