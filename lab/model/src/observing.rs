//! One server switches between observing and enforcing, while one page changes and is purged.

use stateright::{Model, Property};

pub const RECEIPT_IS_TRUE: &str =
    "after `done`, an old page is served only while observing, and only if each receipt counted that";
/// These guard against rules under which nothing is ever served.
pub const STAYS_WARM: &str = "a copy that was stored while observing is a hit once enforced";
pub const GOES_BACK: &str = "a server that has enforced serves an old page with no lease";

/// The rules that a test can remove, one at a time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// The cache's own 304 leaves the stamp its dates.
    RenewalKeepsDates,
    /// Going back waits for a grant from an intake that has heard of it.
    NoticeFirst,
    /// And for the gate to hold what that grant demands.
    HoldsDemand,
    /// Copies from before that go on obeying purges.
    OlderCopiesObey,
    /// A file remembers that the host has been enforced, and a new gate goes by that.
    RemembersEnforcing,
    /// Asks say `observing` for as long as the gate does.
    EnforcesFirst,
    /// After a gap as long as the notice, an intake takes no sign of life but a full ask.
    GapNeedsFullAsk,
    /// An intake takes the others' word for a silent server that observes.
    TakesOthersCount,
    /// Stamps do not outlast a time in which the cache ran without its module.
    AbsenceEndsStamps,
    /// A first agent refuses a copy that another gate has stamped, unless its host had never been enforced.
    StampsShowEnforcing,
}

#[derive(Clone, Debug)]
pub struct Bounds {
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// The page changes, and its purge is acknowledged.
    Purge,
    Apply,
    /// The agent is dead or cut off.
    Lapse,
    Ask,
    AskAndAdopt,
    /// The same at another intake, while this one is cut off.
    AdoptElsewhere,
    /// An ask that does not say whether the server observes.
    ShortAsk,
    /// The cache runs without its module, and a 304 brings the tag that the purge names.
    LeaveAndReturn,
    Receipt,
    BeginFetch,
    Store,
    /// The origin's `ETag` has missed the change.
    Renew,
    Want(bool),
    Enforce,
    /// The checkpoint lacks the purge.
    Reboot,
    /// The next agent takes itself for the first. A copy from before enforcing would come back, so the cache has none.
    LoseFiles,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Spell {
    None,
    FromTheFirst,
    Again,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Page {
    is_old: bool,
    /// `None` with no stamp.
    is_dated_before_purge: Option<bool>,
    is_of_this_spell: bool,
    is_of_pilot: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct World {
    is_acknowledged: bool,
    is_applied: bool,
    is_confirmed: bool,
    wants_to_observe: bool,
    spell: Spell,
    has_never_enforced: bool,
    /// As the intake last heard.
    is_counted: bool,
    /// As the others did.
    is_counted_elsewhere: bool,
    is_silent: bool,
    /// Whether any receipt has said `done`, and whether one has without counting the server as observing.
    is_done: [bool; 2],
    copy: Page,
    fetch: Option<Page>,
}

impl Bounds {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn is_hit(&self, world: &World) -> bool {
        let is_clean =
            world.copy.is_dated_before_purge.is_some_and(|is_before| !is_before || !world.is_applied);
        match world.spell {
            Spell::None => is_clean && world.is_confirmed,
            Spell::FromTheFirst => world.copy.is_of_pilot || !self.has(Rule::StampsShowEnforcing),
            Spell::Again => is_clean || world.copy.is_of_this_spell || !self.has(Rule::OlderCopiesObey),
        }
    }
}

impl World {
    fn go_back(&mut self) {
        if self.wants_to_observe && self.spell == Spell::None {
            self.spell = Spell::Again;
            self.fetch.iter_mut().chain([&mut self.copy]).for_each(|page| page.is_of_this_spell = false);
        }
    }
}

impl Model for Bounds {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World {
            is_acknowledged: false,
            is_applied: false,
            is_confirmed: false,
            wants_to_observe: true,
            spell: Spell::FromTheFirst,
            has_never_enforced: true,
            is_counted: true,
            is_counted_elsewhere: true,
            is_silent: false,
            is_done: [false; 2],
            copy: Page {
                is_old: true,
                is_dated_before_purge: None,
                is_of_this_spell: false,
                is_of_pilot: true,
            },
            fetch: None,
        }]
    }

    fn actions(&self, _: &World, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Purge, Apply, Lapse, Ask, AskAndAdopt, Receipt, BeginFetch, Store, Renew]);
        actions.extend([
            Want(true),
            Want(false),
            Enforce,
            Reboot,
            AdoptElsewhere,
            ShortAsk,
            LeaveAndReturn,
            LoseFiles,
        ]);
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        let claim = world.wants_to_observe || world.spell != Spell::None && self.has(Rule::EnforcesFirst);
        let is_old = !world.is_acknowledged;
        let is_of_pilot = world.spell == Spell::FromTheFirst;
        let fresh = Page { is_old, is_dated_before_purge: Some(is_old), is_of_this_spell: true, is_of_pilot };
        match action {
            Action::Purge => next.is_acknowledged = true,
            Action::Apply => next.is_applied = world.is_acknowledged,
            Action::Lapse => next.is_confirmed = false,
            Action::Ask => {
                (next.is_counted, next.is_silent) = (claim, false);
                (!self.has(Rule::HoldsDemand)).then(|| next.go_back());
            }
            Action::AskAndAdopt | Action::AdoptElsewhere => {
                next.is_silent = action == Action::AdoptElsewhere;
                next.is_counted = if next.is_silent { world.is_counted } else { claim };
                (next.is_counted_elsewhere, next.is_applied, next.is_confirmed) =
                    (claim, world.is_acknowledged, true);
                next.go_back();
            }
            Action::ShortAsk => next.is_silent &= self.has(Rule::GapNeedsFullAsk),
            Action::LeaveAndReturn => {
                let stamp = world.copy.is_dated_before_purge.filter(|_| !self.has(Rule::AbsenceEndsStamps));
                (next.copy.is_dated_before_purge, next.fetch) = (stamp.map(|_| false), None);
            }
            Action::Receipt => {
                (world.is_acknowledged && (world.is_applied || !world.is_confirmed)).then_some(())?;
                let is_vouched_for =
                    world.is_silent && world.is_counted_elsewhere && self.has(Rule::TakesOthersCount);
                next.is_done = [true, world.is_done[1] || !world.is_counted && !is_vouched_for];
            }
            Action::BeginFetch => next.fetch = Some(fresh),
            Action::Store => next.copy = next.fetch.take()?,
            Action::Renew => {
                (world.spell != Spell::None && self.is_hit(world) && !self.has(Rule::RenewalKeepsDates))
                    .then_some(())?;
                next.copy = Page { is_old: world.copy.is_old, ..fresh };
            }
            Action::Want(wants) => {
                next.wants_to_observe = wants;
                next.has_never_enforced &= wants || !self.has(Rule::RemembersEnforcing);
                (!self.has(Rule::NoticeFirst) && world.is_confirmed).then(|| next.go_back());
            }
            Action::Enforce => next.spell = (!world.wants_to_observe).then_some(Spell::None)?,
            Action::LoseFiles => {
                (world.spell == Spell::Again
                    && world.wants_to_observe
                    && world.is_counted
                    && !world.copy.is_of_pilot)
                    .then_some(())?;
                (next.spell, next.has_never_enforced, next.fetch) = (Spell::FromTheFirst, true, None);
                (next.is_applied, next.is_confirmed, next.copy.is_dated_before_purge) = (false, false, None);
            }
            Action::Reboot => {
                (next.is_applied, next.is_confirmed, next.fetch) = (false, false, None);
                let is_free = world.wants_to_observe && world.has_never_enforced;
                next.spell = if is_free { Spell::FromTheFirst } else { Spell::None };
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(RECEIPT_IS_TRUE, |bounds, world| {
                let [is_done, was_uncounted] = world.is_done;
                let is_excused = !is_done || world.spell != Spell::None && !was_uncounted;
                !(world.copy.is_old && bounds.is_hit(world)) || is_excused
            }),
            Property::<Self>::sometimes(STAYS_WARM, |bounds, world| {
                world.spell == Spell::None && world.is_done[0] && bounds.is_hit(world)
            }),
            Property::<Self>::sometimes(GOES_BACK, |bounds, world| {
                let is_stale = world.is_applied && world.copy.is_old && bounds.is_hit(world);
                world.spell == Spell::Again && !world.is_confirmed && is_stale
            }),
        ]
    }
}
