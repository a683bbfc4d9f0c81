//! One cache's origin leases, which end early: by a goodbye, or on an operator's word.
//!
//! The cache runs under one of two holders. A restart or new keys give it the other, and it keeps its lease meanwhile.
//! As in [`crate::origins`], it never gets the change, and no lease runs out. That model shows how intakes remember.

use stateright::{Model, Property};

pub const DONE_IS_TRUE: &str =
    "once it is done, the cache has no lease but one that an operator has wrongly given up";
pub const GOODBYE_ENDS_WAIT: &str = "goodbyes alone end the wait at every intake";

const INTAKES: usize = 3;

/// The rules that a test can remove, one at a time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A server with the same keys and address speaks for no other.
    GoodbyeNeedsProof,
    GoodbyeAfterLeaseIsReplaced,
    NoLeaseAfterGoodbye,
    /// A holder that was given up is waited for again once it renews.
    NoteEndsGivingUp,
    /// A word on unlisted servers makes a holder of each that is listed.
    ListedBecomeHolders,
    /// After a restore, receipts wait even if the table shows no change of origin.
    RestoreHoldsEveryone,
    /// They wait until a majority has released, and not just until an intake knows every holder.
    HoldLastsUntilRelease,
    /// A server that was off for as long as a give-up takes borrows no lease.
    LongStopEndsBorrowing,
}

#[derive(Clone, Debug)]
pub struct Bounds {
    /// The search begins with a lease that no intake knows of.
    pub is_restored: bool,
    pub without: Option<Rule>,
}

/// Two numbers are an intake and a holder.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// All but this intake note it.
    Renew(usize),
    Void,
    SwitchHolder,
    TwinSaysGoodbye,
    /// From the server, however late.
    HearGoodbye(usize, usize),
    AskOthers(usize, usize),
    GiveUp(usize, usize),
    /// The server crashes, stays off while every intake gives it up, and starts again.
    GiveUpWhileOff,
    /// With whether that intake lists this server.
    GiveUpUnlisted(usize, bool),
    TableDone,
    Release(usize),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Entry {
    #[default]
    Unknown,
    Awaited,
    GivenUp,
    Ended,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct World {
    holder: usize,
    has_lease: bool,
    has_switched: bool,
    said: [bool; 2],
    entries: [[Entry; 2]; INTAKES],
    knows_all: [bool; INTAKES],
    released: [bool; INTAKES],
    is_table_done: bool,
    /// Of the present lease.
    was_word_wrong: bool,
}

impl Bounds {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn is_done(&self, world: &World) -> bool {
        2 * world.released.iter().filter(|&&it| it).count() > INTAKES
            || self.is_restored && world.is_table_done && !self.has(Rule::RestoreHoldsEveryone)
            || self.is_restored
                && world.is_table_done
                && world.knows_all[0]
                && !self.has(Rule::HoldLastsUntilRelease)
    }

    fn note(&self, entry: &mut Entry) {
        if *entry == Entry::Unknown || *entry == Entry::GivenUp && self.has(Rule::NoteEndsGivingUp) {
            *entry = Entry::Awaited;
        }
    }
}

impl Model for Bounds {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World {
            has_lease: self.is_restored,
            knows_all: [!self.is_restored; INTAKES],
            ..World::default()
        }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        actions.extend([Action::Void, Action::GiveUpWhileOff, Action::SwitchHolder, Action::TableDone]);
        let mut allow = |action, is_allowed: bool| actions.extend(is_allowed.then_some(action));
        allow(Action::TwinSaysGoodbye, !self.has(Rule::GoodbyeNeedsProof));
        let may_adopt = !world.said[world.holder] || !self.has(Rule::NoLeaseAfterGoodbye);
        for (intake, entries) in world.entries.iter().enumerate() {
            allow(Action::Renew(intake), !world.is_table_done && may_adopt);
            for (holder, &entry) in entries.iter().enumerate() {
                let is_known = world.entries.iter().any(|it| it[holder] == Entry::Ended);
                allow(Action::HearGoodbye(intake, holder), entry != Entry::Unknown && world.said[holder]);
                allow(Action::AskOthers(intake, holder), entry == Entry::Awaited && is_known);
                allow(Action::GiveUp(intake, holder), entry == Entry::Awaited);
            }
            let knows_all = world.knows_all[intake];
            [false, true].into_iter().for_each(|it| allow(Action::GiveUpUnlisted(intake, it), !knows_all));
            allow(
                Action::Release(intake),
                knows_all && world.is_table_done && !entries.contains(&Entry::Awaited),
            );
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let (mut next, own, other) = (world.clone(), world.holder, 1 - world.holder);
        match action {
            Action::Renew(unaware) => {
                (0..INTAKES).filter(|&it| it != unaware).for_each(|it| self.note(&mut next.entries[it][own]));
                (next.has_lease, next.was_word_wrong, next.said[other]) = (true, false, world.has_switched);
            }
            Action::Void => (next.has_lease, next.said[other]) = (false, world.has_switched),
            Action::SwitchHolder => {
                (next.holder, next.has_switched) = (other, true);
                next.said[own] |= !self.has(Rule::GoodbyeAfterLeaseIsReplaced);
            }
            Action::TwinSaysGoodbye => next.said[own] = true,
            Action::HearGoodbye(intake, holder) | Action::AskOthers(intake, holder) => {
                next.entries[intake][holder] = Entry::Ended
            }
            Action::GiveUp(intake, holder) => {
                next.entries[intake][holder] = Entry::GivenUp;
                next.was_word_wrong |= !world.said[holder];
            }
            Action::GiveUpWhileOff => {
                let awaited = next.entries.iter_mut().flatten().filter(|it| **it == Entry::Awaited);
                awaited.for_each(|it| *it = Entry::GivenUp);
                next.has_lease &= !self.has(Rule::LongStopEndsBorrowing);
                (next.holder, next.has_switched) = (other, true);
            }
            Action::GiveUpUnlisted(intake, is_listed) => {
                next.knows_all[intake] = true;
                next.was_word_wrong |= !is_listed;
                if is_listed && self.has(Rule::ListedBecomeHolders) {
                    self.note(&mut next.entries[intake][own]);
                }
            }
            Action::TableDone => next.is_table_done = true,
            Action::Release(intake) => next.released[intake] = true,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(DONE_IS_TRUE, |bounds, world| {
                !(bounds.is_done(world) && world.has_lease) || world.was_word_wrong
            }),
            Property::<Self>::sometimes(GOODBYE_ENDS_WAIT, |_, world| {
                world.released == [true; INTAKES]
                    && !world.was_word_wrong
                    && world.entries.iter().all(|it| it[0] == Entry::Ended)
            }),
        ]
    }
}
