//! One server that is retired, rightly or not, and may be heard again. Intakes pass the retirement on, however late.
//!
//! The wait stands for its origin lease, or for its unguarded cache's hold. Neither runs out here.

use stateright::{Model, Property};

pub const HEARD_IS_AWAITED: &str =
    "a majority stops waiting only if an operator has retired it since its last ask";
pub const WORD_SPREADS: &str = "an intake that missed the retirement stops waiting too";

const INTAKES: usize = 3;
const ASKS: u8 = 3;

/// The rules that a test can remove, one at a time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    AskEndsRetirement,
    /// An operator's word is repeated, and an intake that has heard the server since it was given does not heed it.
    AskVoidsOperatorsWord,
    /// Another intake's word counts only if it covers the last ask that this one knows of.
    WordCoversLastAsk,
    /// A restarted intake does not know that date, so it takes no such word.
    UndatedTakesNoWord,
    /// And it vouches for no ask.
    UndatedGivesNoWord,
    /// Even if the server is autoscaled.
    SilenceEndsNothing,
}

#[derive(Clone, Debug)]
pub struct Bounds {
    pub without: Option<Rule>,
}

/// The first number is an intake.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// All but this intake hear it.
    Ask(usize),
    Vouch,
    /// It heeds the operator's word.
    Retire(usize),
    Tell(usize),
    /// With the date of the word.
    Hear(usize, u8),
    Restart(usize),
    Expire(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Entry {
    last_ask: Option<u8>,
    is_retired: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct World {
    /// The date of the server's last ask, and what that was when an operator last gave a word.
    asked: u8,
    vouched: u8,
    entries: [Entry; INTAKES],
    /// A bit for the date of each word that has been sent.
    words: u8,
    may_heed: [bool; INTAKES],
    operator_missed: [bool; INTAKES],
}

impl Bounds {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}

impl Model for Bounds {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let entries = [Entry { last_ask: Some(1), is_retired: false }; INTAKES];
        let (may_heed, operator_missed) = ([false; INTAKES], [true; INTAKES]);
        vec![World { asked: 1, vouched: 0, entries, words: 0, may_heed, operator_missed }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        actions.push(Action::Vouch);
        for (intake, entry) in world.entries.iter().enumerate() {
            actions.extend(world.may_heed[intake].then_some(Action::Retire(intake)));
            actions.push(Action::Restart(intake));
            actions.extend((world.asked < ASKS).then_some(Action::Ask(intake)));
            actions.extend(entry.is_retired.then_some(Action::Tell(intake)));
            actions.extend((!self.has(Rule::SilenceEndsNothing)).then_some(Action::Expire(intake)));
            let sent = (0..=ASKS).filter(|date| world.words >> date & 1 == 1);
            actions.extend(sent.map(|date| Action::Hear(intake, date)));
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        match action {
            Action::Ask(unaware) => {
                next.asked += 1;
                for (intake, entry) in next.entries.iter_mut().enumerate().filter(|it| it.0 != unaware) {
                    entry.last_ask = Some(next.asked);
                    entry.is_retired &= !self.has(Rule::AskEndsRetirement);
                    next.may_heed[intake] &= !self.has(Rule::AskVoidsOperatorsWord);
                }
            }
            Action::Vouch => (next.vouched, next.may_heed) = (world.asked, [true; INTAKES]),
            Action::Retire(intake) => {
                (next.entries[intake].is_retired, next.operator_missed[intake]) = (true, false);
            }
            Action::Tell(intake) => {
                let undated = if self.has(Rule::UndatedGivesNoWord) { 0 } else { ASKS };
                next.words |= 1 << world.entries[intake].last_ask.unwrap_or(undated);
            }
            Action::Hear(intake, date) => {
                let entry = &mut next.entries[intake];
                entry.is_retired |= match entry.last_ask {
                    Some(last) => last <= date || !self.has(Rule::WordCoversLastAsk),
                    None => !self.has(Rule::UndatedTakesNoWord),
                };
            }
            Action::Restart(intake) => (next.entries[intake].last_ask, next.may_heed[intake]) = (None, false),
            Action::Expire(intake) => next.entries[intake].is_retired = true,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(HEARD_IS_AWAITED, |_, world| {
                2 * world.entries.iter().filter(|it| it.is_retired).count() < INTAKES
                    || world.vouched == world.asked
            }),
            Property::<Self>::sometimes(WORD_SPREADS, |_, world| {
                world.entries[0].is_retired && world.operator_missed[0]
            }),
        ]
    }
}
