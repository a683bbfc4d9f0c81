//! Every intake has rebooted on a disk from before a revocation that most servers had. They take tokens again once half of
//! the servers count as heard, unless one of those shows the revocation.

use stateright::{Model, Property};

use super::{Group, TOKEN_STAYS_REVOKED, members, parts};

const SERVERS: usize = 5;
const ALL: Group = (1 << SERVERS) - 1;

pub struct Bounds {
    /// The product's rule: a process that began with no memory does not count.
    pub needs_memory: bool,
    /// A server that began blank may keep the intakes' old table, and restart once more.
    pub may_relearn: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    RestartBlank(usize),
    RestartWithMemory(usize),
    Hear(usize),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct State {
    has_revocation: Group,
    began_blank: Group,
    counted: Group,
    is_loss_shown: bool,
}

impl Model for Bounds {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        parts(ALL, SERVERS / 2 + 1)
            .map(|has_revocation| State { has_revocation, ..State::default() })
            .collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(members(ALL).flat_map(|server| [Action::RestartBlank(server), Action::Hear(server)]));
        let may_remember = if self.may_relearn { ALL } else { ALL & !state.began_blank };
        actions.extend(members(may_remember).map(Action::RestartWithMemory));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        match action {
            Action::RestartBlank(server) => {
                next.has_revocation &= !(1 << server);
                next.began_blank |= 1 << server;
            }
            Action::RestartWithMemory(server) => next.began_blank &= !(1 << server),
            Action::Hear(server) => {
                next.is_loss_shown |= state.has_revocation & 1 << server != 0;
                next.counted |= 1 << server & if self.needs_memory { !state.began_blank } else { ALL };
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let holds =
            |_: &Self, state: &State| state.is_loss_shown || 2 * members(state.counted).count() < SERVERS;
        vec![Property::always(TOKEN_STAYS_REVOKED, holds)]
    }
}
