//! One saved request for a repeat among three intakes, which restart while its taker's clock races.
//!
//! The other models show that every recovered intake has a saved frame, that a saved frame is never covered, and what
//! `done` means. Time counts in whole steps, each of which stands for one that peers' clocks can witness.

pub mod endings;
pub mod logs;
pub mod sweeps;

use stateright::{Model, Property};

pub const NEVER_EARLY: &str = "no repeat is sent before its wait has passed";
pub const RECEIPT_IS_TRUE: &str = "an intake forgets the request only once edges have a repeat";
pub const NEVER_LOST: &str = "until a repeat is saved, no intake believes that one is";
/// Guards against a search in which the faults leave nothing to happen.
pub const FINISHES: &str = "after every restart, all intakes forget the request";

const INTAKES: usize = 3;
const TAKER: usize = 0;

/// The rules that a test can remove, one at a time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A step ends only once a peer's clock has shown it too.
    TwoClocks,
    /// A start adds up only the time that one stream has written down.
    OneStreamsTime,
    /// The memo of a repeat is written only once a majority has saved the purges.
    MemoAfterSaving,
    ForgottenWhenDone,
}

#[derive(Clone, Debug)]
pub struct Bounds {
    pub wait: u8,
    pub restarts: u8,
    pub without: Option<Rule>,
}

/// Of the purges that one intake has sent again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Fate {
    #[default]
    Unsent,
    Sealed,
    Saved,
    Applied,
    /// Its sender's next epoch has passed over it, so its position is done.
    Covered,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Process {
    waited: u8,
    step_began: u8,
    /// Whose memo of a repeat it has read.
    believes: Option<usize>,
    has_forgotten: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct World {
    now: u8,
    restarts: u8,
    /// The steps in the memos of the taker's stream, and of one other.
    written: [u8; 2],
    processes: [Process; INTAKES],
    fates: [Fate; INTAKES],
    has_memo: [bool; INTAKES],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Tick,
    EndStep(usize),
    Send(usize),
    Save(usize),
    Apply(usize),
    WriteMemo(usize),
    ReadMemo { reader: usize, writer: usize },
    Forget(usize),
    Restart(usize),
}

impl Bounds {
    fn allows(&self, world: &World, action: Action) -> bool {
        let lacks = |rule| self.without == Some(rule);
        let World { processes, fates, .. } = world;
        match action {
            Action::Tick => world.now < self.wait + self.restarts,
            Action::EndStep(own) => {
                let seems_over = own == TAKER && lacks(Rule::TwoClocks);
                processes[own].waited < self.wait && (processes[own].step_began < world.now || seems_over)
            }
            Action::Send(own) => {
                matches!(fates[own], Fate::Unsent | Fate::Covered)
                    && processes[own].waited >= self.wait
                    && processes[own].believes.is_none()
            }
            Action::Save(own) => fates[own] == Fate::Sealed,
            Action::Apply(own) => fates[own] == Fate::Saved,
            Action::WriteMemo(own) => match fates[own] {
                Fate::Saved | Fate::Applied => true,
                fate => fate == Fate::Sealed && lacks(Rule::MemoAfterSaving),
            },
            Action::ReadMemo { reader, writer } => {
                world.has_memo[writer] && processes[reader].believes.is_none()
            }
            Action::Forget(own) => processes[own].believes.is_some_and(|sender| {
                matches!(fates[sender], Fate::Applied | Fate::Covered) || lacks(Rule::ForgottenWhenDone)
            }),
            Action::Restart(_) => world.restarts < self.restarts,
        }
    }
}

impl Model for Bounds {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        use Action::*;
        actions.push(Tick);
        for own in 0..INTAKES {
            actions
                .extend([EndStep, Send, Save, Apply, WriteMemo, Forget, Restart].map(|action| action(own)));
            actions.extend((0..INTAKES).map(|writer| ReadMemo { reader: own, writer }));
        }
        actions.retain(|&action| self.allows(world, action));
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        match action {
            Action::Tick => next.now += 1,
            Action::EndStep(own) => {
                next.processes[own].waited += 1;
                next.processes[own].step_began = world.now;
                next.written.get_mut(own).into_iter().for_each(|steps| *steps += 1);
            }
            Action::Send(own) => next.fates[own] = Fate::Sealed,
            Action::Save(own) => next.fates[own] = Fate::Saved,
            Action::Apply(own) => next.fates[own] = Fate::Applied,
            Action::WriteMemo(own) => next.has_memo[own] = true,
            Action::ReadMemo { reader, writer } => next.processes[reader].believes = Some(writer),
            Action::Forget(own) => next.processes[own].has_forgotten = true,
            Action::Restart(own) => {
                next.restarts += 1;
                let [takers, others] = world.written;
                let waited = if self.without == Some(Rule::OneStreamsTime) {
                    takers + others
                } else {
                    takers.max(others)
                };
                next.processes[own] = Process { waited, step_began: world.now, ..Process::default() };
                if world.fates[own] == Fate::Sealed {
                    next.fates[own] = Fate::Covered;
                }
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NEVER_EARLY, |bounds, world| {
                world.now >= bounds.wait || world.fates == [Fate::Unsent; INTAKES]
            }),
            Property::<Self>::always(RECEIPT_IS_TRUE, |_, world| {
                world.fates.contains(&Fate::Applied) || !world.processes.iter().any(|it| it.has_forgotten)
            }),
            Property::<Self>::always(NEVER_LOST, |_, world| {
                world.fates.iter().any(|fate| matches!(fate, Fate::Saved | Fate::Applied))
                    || world.processes.iter().all(|it| it.believes.is_none())
            }),
            Property::<Self>::sometimes(FINISHES, |bounds, world| {
                world.restarts == bounds.restarts && world.processes.iter().all(|it| it.has_forgotten)
            }),
        ]
    }
}
