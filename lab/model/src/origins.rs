//! One origin lease and one change of origin, while intakes restart, lose their disks and change.
//!
//! The other models show that a version which is done for confirmations bars every server without it, and that a confirmation
//! shows each restart that came before it.
//! Nothing can go wrong once the server has the change or its lease has ended, so the search stops short of both.

use larkspur_protocol::Voters;
use larkspur_wire::{Knowledge, Recall};
use stateright::{Model, Property};

pub const DONE_IS_TRUE: &str = "the edge does not ask the former origin once the change is done";
/// Guards against a search in which no intake ever finishes copying.
pub const COPIES_END: &str = "after every fault and roster, every voter knows the lease while it lasts";

const MAX_INTAKES: usize = 5;

/// The rules that a test can remove, one at a time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    MajorityNotes,
    MajorityReleases,
    /// An intake answers a note only once its disk has it.
    NotedOnDisk,
    /// An intake releases a version only once no server without it can be confirmed.
    ReleasedAfterConfirmations,
    AdoptedWhileConfirmed,
    /// An answer stops counting if its intake restarts before the grant.
    RestartVoidsAnswer,
    /// A new process does not trust its file alone, unless that is proven.
    FileMayBeOld,
    /// Files count only if every voter has been read.
    FilesOfEveryone,
    /// And only if a majority has one that had every lease.
    MostHaveFiles,
    CopiedAfterNewVoters,
    /// A file that may be old stops counting when a voter leaves.
    RemovalVoidsFiles,
    /// A majority stands only for the voters just before.
    OnlyVotersJustBefore,
    /// The wait for unknown leases begins once a majority has the same voters.
    WaitAfterConfirmation,
    /// What a network had released does not count in a later one, even with the same table.
    NewNetworkReleasesAnew,
    /// The wait for unknown leases goes by the longest term that an earlier network may have had.
    WaitOutlastsFormerTerm,
    /// An intake drops a lease of its file only if a majority of others that know all lack it.
    ReviewReadsMajority,
}

#[derive(Clone, Debug)]
pub struct Bounds {
    /// The voters, in the order in which they are chosen.
    pub rosters: &'static [&'static [usize]],
    pub restarts: u8,
    /// How many of those may be on an empty disk, and how many on an old one.
    pub wipes: u8,
    pub rollbacks: u8,
    /// The search begins on the way back from a mistaken start, which leased out an origin whose change had been done.
    pub is_restored: bool,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Disk {
    Proven,
    /// As after a power cut.
    Kept,
    Wiped,
    /// It is from before the ask.
    RolledBack,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// The server asks an intake that has this roster.
    Ask(usize),
    Note(usize),
    Adopt,
    Confirm,
    Lapse,
    /// No server without the change can be confirmed any longer.
    TableDone,
    Grant,
    Restart(usize, Disk),
    /// The first reads all of the second's holders.
    Copy(usize, usize),
    /// It drops a lease that its present process has not noted.
    DropRecalled(usize),
    /// Only a wait for unknown leases that begins before the ask ends before this lease does.
    BeginWait(usize),
    EndWait(usize),
    Release(usize),
    /// The intake syncs the next roster.
    Switch(usize),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    #[default]
    Unasked,
    Asked,
    Granted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Intake {
    roster: usize,
    knowledge: Knowledge,
    has_holder: bool,
    is_waiting: bool,
    /// What each other intake knew when this one read it.
    passes: [Option<Knowledge>; MAX_INTAKES],
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct World {
    intakes: [Intake; MAX_INTAKES],
    stage: Stage,
    /// The roster under which the lease is noted, and by whom.
    asked_under: usize,
    /// Each intake's roster and knowledge in the copy of its disk that may be put back.
    before_ask: [(usize, Knowledge); MAX_INTAKES],
    noted: [bool; MAX_INTAKES],
    has_lease: bool,
    is_confirmed: bool,
    is_table_done: bool,
    /// By roster. A release stays true when its intake restarts.
    released: Vec<[bool; MAX_INTAKES]>,
    restarts: u8,
    wipes: u8,
    rollbacks: u8,
}

impl Bounds {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn count(&self, roster: usize, is_counted: impl Fn(usize) -> bool) -> usize {
        self.rosters[roster].iter().filter(|&&index| is_counted(index)).count()
    }

    fn are_most(&self, roster: usize, is_counted: impl Fn(usize) -> bool) -> bool {
        2 * self.count(roster, is_counted) > self.rosters[roster].len()
    }

    /// Any one will do without the rule.
    fn are_enough(&self, rule: Rule, roster: usize, set: &[bool]) -> bool {
        if self.has(rule) { self.are_most(roster, |it| set[it]) } else { set.contains(&true) }
    }

    fn is_done(&self, world: &World) -> bool {
        (0..).zip(&world.released).any(|(roster, set)| self.are_enough(Rule::MajorityReleases, roster, set))
    }

    fn is_in_force(&self, world: &World, roster: usize) -> bool {
        self.are_most(roster, |index| world.intakes[index].roster >= roster)
    }

    fn voters(&self, roster: usize) -> Voters {
        Voters::new(0, roster as u64, self.rosters[roster].iter().map(|&index| index as u8))
    }

    fn knows_all(&self, intake: &Intake) -> bool {
        intake.knowledge.is_whole(self.voters(intake.roster))
    }

    /// A rule is removed by showing the real one more than has been read.
    fn copies_suffice(&self, own: usize, intake: &Intake) -> bool {
        let read = |index: usize| {
            let known = if index == own { Some(intake.knowledge) } else { intake.passes[index] };
            let mut known = known.or((!self.has(Rule::FilesOfEveryone)).then(Knowledge::default))?;
            if !self.has(Rule::MostHaveFiles) {
                known.recall = known.recall.max(Recall::Stored);
            }
            known.former *= u64::from(self.has(Rule::OnlyVotersJustBefore));
            Some((index as u8, known))
        };
        Knowledge::suffices(self.voters(intake.roster), &Vec::from_iter((0..MAX_INTAKES).filter_map(read)))
    }

    fn restart(&self, world: &mut World, index: usize, disk: Disk) {
        let Intake { roster, knowledge, has_holder, .. } = world.intakes[index];
        let (under, knowledge) = match disk {
            Disk::Wiped => (roster, Knowledge::default()),
            Disk::RolledBack => world.before_ask[index],
            Disk::Proven | Disk::Kept => (roster, knowledge),
        };
        let is_trusted = disk == Disk::Proven || !self.has(Rule::FileMayBeOld);
        let knowledge = if is_trusted { knowledge } else { knowledge.unproven() };
        let knowledge = knowledge.under(index as u8, self.voters(under), self.voters(roster));
        let has_holder =
            has_holder && matches!(disk, Disk::Proven | Disk::Kept) && self.has(Rule::NotedOnDisk);
        world.noted[index] &= !self.has(Rule::RestartVoidsAnswer);
        world.intakes[index] = Intake { roster, knowledge, has_holder, ..Intake::default() };
        world.restarts += 1;
        world.wipes += u8::from(disk == Disk::Wiped);
        world.rollbacks += u8::from(disk == Disk::RolledBack);
    }

    fn switch(&self, index: usize, intake: &mut Intake) {
        let [old, new] = [0, 1].map(|step| self.voters(intake.roster + step));
        let mut knowledge = intake.knowledge.under(index as u8, old, new);
        if !self.has(Rule::CopiedAfterNewVoters) && self.knows_all(intake) {
            knowledge = knowledge.whole(new);
        }
        if !self.has(Rule::RemovalVoidsFiles) {
            knowledge.recall = knowledge.recall.max(intake.knowledge.recall);
        }
        let (is_waiting, passes) = Default::default();
        *intake = Intake { roster: intake.roster + 1, knowledge, is_waiting, passes, ..*intake };
    }

    /// Those that vote under this roster or a later one.
    fn members(&self, roster: usize) -> impl Iterator<Item = usize> {
        (0..MAX_INTAKES).filter(move |index| self.rosters[roster..].iter().any(|it| it.contains(index)))
    }
}

impl Model for Bounds {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let mut world = World { released: vec![Default::default(); self.rosters.len()], ..World::default() };
        if self.is_restored {
            world.released[0].fill(!self.has(Rule::NewNetworkReleasesAnew));
            return vec![World { stage: Stage::Granted, has_lease: true, ..world }];
        }
        self.members(0)
            .for_each(|index| world.intakes[index].knowledge = Knowledge::default().whole(self.voters(0)));
        vec![World { is_confirmed: true, ..world }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        let mut allow = |action, is_allowed: bool| actions.extend(is_allowed.then_some(action));
        (0..self.rosters.len()).for_each(|roster| allow(Action::Ask(roster), world.stage == Stage::Unasked));
        let is_asked = world.stage == Stage::Asked;
        let is_noted = self.are_enough(Rule::MajorityNotes, world.asked_under, &world.noted);
        let may_adopt = world.is_confirmed || !self.has(Rule::AdoptedWhileConfirmed);
        allow(Action::Grant, is_asked && is_noted);
        allow(Action::Adopt, world.stage == Stage::Granted && may_adopt && !world.has_lease);
        allow(Action::Confirm, !world.is_confirmed && !world.is_table_done);
        allow(Action::Lapse, world.is_confirmed);
        allow(Action::TableDone, !world.is_table_done && !world.is_confirmed);
        for index in self.members(0) {
            let intake = &world.intakes[index];
            let is_voter = self.rosters[intake.roster].contains(&index);
            allow(Action::Note(index), is_asked && is_voter && intake.roster == world.asked_under);
            if is_voter && world.restarts < self.restarts {
                allow(Action::Restart(index, Disk::Proven), true);
                allow(Action::Restart(index, Disk::Kept), true);
                allow(Action::Restart(index, Disk::Wiped), world.wipes < self.wipes);
                allow(
                    Action::Restart(index, Disk::RolledBack),
                    world.rollbacks < self.rollbacks && world.stage > Stage::Unasked,
                );
            }
            for &other in self.rosters[intake.roster].iter().filter(|&&other| other != index) {
                let has_same_voters = world.intakes[other].roster == intake.roster;
                allow(Action::Copy(index, other), is_voter && has_same_voters && !self.knows_all(intake));
            }
            let may_wait = is_voter && !self.knows_all(intake);
            let is_confirmed =
                self.is_in_force(world, intake.roster) || !self.has(Rule::WaitAfterConfirmation);
            let ends_first = world.stage == Stage::Unasked || !self.has(Rule::WaitOutlastsFormerTerm);
            allow(Action::BeginWait(index), may_wait && is_confirmed && ends_first);
            allow(Action::EndWait(index), intake.is_waiting);
            let is_barred = world.is_table_done || !self.has(Rule::ReleasedAfterConfirmations);
            let knows_all = self.knows_all(intake);
            allow(Action::Release(index), is_voter && knows_all && is_barred && !intake.has_holder);
            let lacking =
                world.intakes.map(|it| it.roster == intake.roster && self.knows_all(&it) && !it.has_holder);
            let has_ended = self.are_enough(Rule::ReviewReadsMajority, intake.roster, &lacking);
            allow(
                Action::DropRecalled(index),
                knows_all && intake.has_holder && !world.noted[index] && has_ended,
            );
            let has_next = intake.roster + 1 < self.rosters.len();
            allow(Action::Switch(index), has_next && self.is_in_force(world, intake.roster));
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        match action {
            Action::Ask(roster) => {
                (next.stage, next.asked_under) = (Stage::Asked, roster);
                if self.rollbacks > 0 {
                    next.before_ask = world.intakes.map(|it| (it.roster, it.knowledge));
                }
            }
            Action::Note(index) => (next.noted[index], next.intakes[index].has_holder) = (true, true),
            Action::Adopt => next.has_lease = true,
            Action::Confirm => next.is_confirmed = true,
            Action::Lapse => next.is_confirmed = false,
            Action::TableDone => next.is_table_done = true,
            Action::Grant => (next.stage, next.noted) = (Stage::Granted, Default::default()),
            Action::Restart(index, disk) => self.restart(&mut next, index, disk),
            Action::Copy(index, other) => {
                let (intake, source) = (&mut next.intakes[index], &world.intakes[other]);
                intake.has_holder |= source.has_holder;
                intake.passes[other] = Some(source.knowledge);
            }
            Action::DropRecalled(index) => next.intakes[index].has_holder = false,
            Action::BeginWait(index) => next.intakes[index].is_waiting = true,
            Action::EndWait(index) => {
                let Intake { roster, knowledge, .. } = &mut next.intakes[index];
                *knowledge = knowledge.whole(self.voters(*roster));
            }
            Action::Release(index) => next.released[world.intakes[index].roster][index] = true,
            Action::Switch(index) => self.switch(index, &mut next.intakes[index]),
        }
        for index in self.members(0) {
            let intake = next.intakes[index];
            let has_copied = self.copies_suffice(index, &intake);
            if has_copied || self.knows_all(&intake) {
                let (knowledge, has_holder) =
                    (intake.knowledge.whole(self.voters(intake.roster)), intake.has_holder);
                next.intakes[index] =
                    Intake { roster: intake.roster, knowledge, has_holder, ..Intake::default() };
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(DONE_IS_TRUE, |bounds, world| {
                !(bounds.is_done(world) && (world.has_lease || world.is_confirmed))
            }),
            Property::<Self>::sometimes(COPIES_END, |bounds, world| {
                let last = bounds.rosters.len() - 1;
                let knows_it = |&index: &usize| {
                    let intake = &world.intakes[index];
                    intake.roster == last && bounds.knows_all(intake) && intake.has_holder
                };
                world.has_lease
                    && world.restarts == bounds.restarts
                    && bounds.rosters[last].iter().all(knows_it)
            }),
        ]
    }
}
