//! Follows every request to every server, and fails the test at the first broken promise.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkspur_protocol::{PurgeId, Refusal};
use larkspur_types::{STALENESS_BOUND, Time, lease_term};

use super::{Net, NodeId, Told};

/// Names a request. Its purges are the numbers from here on.
pub type Ticket = u64;

/// What a purge is waiting for at a server that may hold the old copy. Times are on that server's clock.
pub(super) struct Owed {
    ticket: Ticket,
    submitted: Time,
    acknowledged: Option<Time>,
}

#[derive(Default)]
pub(super) struct Promises {
    /// With the true time of each.
    outcomes: BTreeMap<Ticket, (Duration, Result<PurgeId, Refusal>)>,
    pub(super) ids: BTreeSet<PurgeId>,
    /// For each running server, by the purge's number.
    owed: BTreeMap<NodeId, BTreeMap<u64, Owed>>,
}

impl Promises {
    pub fn forget(&mut self, server: NodeId) {
        self.owed.remove(&server);
    }

    pub fn owe(&mut self, server: NodeId, submitted: Time, ticket: Ticket, purges: u64) {
        let owed =
            (ticket..ticket + purges).map(|purge| (purge, Owed { ticket, submitted, acknowledged: None }));
        self.owed.entry(server).or_default().extend(owed);
    }
}

impl Net {
    pub fn outcome(&self, ticket: Ticket) -> Option<Result<PurgeId, Refusal>> {
        self.promises.outcomes.get(&ticket).map(|&(_, outcome)| outcome)
    }

    /// Whether any running intake's receipt says `done`.
    pub fn is_done(&self, ticket: Ticket) -> bool {
        let Some(Ok(id)) = self.outcome(ticket) else { return false };
        let mut intakes = self.machines.iter().filter_map(|machine| machine.intake());
        intakes.any(|intake| intake.done()[usize::from(id.stream)] >= id.position)
    }

    /// Whether the server may still hold a copy that the request purges.
    pub fn lacks(&self, server: NodeId, ticket: Ticket) -> bool {
        let next = self.promises.owed.get(&server).and_then(|owed| owed.range(ticket..).next());
        next.is_some_and(|(_, owed)| owed.ticket == ticket)
    }

    /// Whether the request's first purge itself has come, and not only a sweep in its place.
    pub fn has_applied(&self, server: NodeId, ticket: Ticket) -> bool {
        let mut frames = self[server].host.applied().filter(|frame| !frame.is_sweep());
        frames.any(|frame| frame.purges().any(|purge| purge.to_bytes() == ticket.to_le_bytes()))
    }

    /// Whether the server may serve copies without asking their origin.
    pub fn is_serving(&self, server: NodeId) -> bool {
        let machine = &self[server];
        machine.server().is_some()
            && machine
                .host
                .confirmed()
                .is_some_and(|as_of| machine.now() - as_of < lease_term(STALENESS_BOUND))
    }

    /// Takes in what a node has newly told its host.
    pub(super) fn review(&mut self, node: NodeId) {
        let told = self.machines[node].host.told.len();
        for index in std::mem::replace(&mut self.machines[node].reviewed, told)..told {
            let is_checked = self.checks_promises && !self.excused.contains(&node);
            let (now, owed) = (self.now, self.promises.owed.entry(node).or_default());
            match &self.machines[node].host.told[index].1 {
                Told::Apply { frame, dates } if frame.is_sweep() => {
                    owed.retain(|_, owed| owed.submitted > dates.heard_by)
                }
                Told::Apply { frame, dates } => {
                    let error = |node: NodeId| self.machines[node].clock.error(now);
                    let clocks_error = error(node) + error(frame.stream.into());
                    for purge in frame.purges() {
                        let Some(owed) = owed.remove(&u64::from_le_bytes(purge.to_bytes())) else { continue };
                        let early = owed.submitted - dates.heard_by;
                        assert!(
                            !is_checked || early.is_zero(),
                            "{now:?}: edge {node} dated a purge {early:?} early"
                        );
                        let softened = owed.submitted - dates.drop_by;
                        assert!(
                            !is_checked || softened <= clocks_error,
                            "{now:?}: edge {node} dropped bodies {softened:?} early, and clocks erred by {clocks_error:?}"
                        );
                    }
                }
                Told::InvalidateAll(_) => owed.clear(),
                Told::Confirm { as_of } => {
                    let is_false =
                        || owed.values().any(|owed| owed.acknowledged.is_some_and(|at| at < *as_of));
                    assert!(!is_checked || !is_false(), "{now:?}: edge {node} was confirmed without a purge");
                }
                &Told::Settle(ticket, outcome) => self.note_outcome(ticket, outcome),
                Told::Write(_) | Told::Withdraw => {}
            }
        }
    }

    fn note_outcome(&mut self, ticket: Ticket, outcome: Result<PurgeId, Refusal>) {
        assert!(self.promises.outcomes.insert(ticket, (self.now, outcome)).is_none(), "settled twice");
        let Ok(id) = outcome else { return };
        assert!(self.promises.ids.insert(id) || !self.checks_promises, "{id:?} was given out twice");
        for (&server, owed) in &mut self.promises.owed {
            let request = owed.range_mut(ticket..).take_while(|(_, owed)| owed.ticket == ticket);
            request.for_each(|(_, owed)| owed.acknowledged = Some(self.machines[server].now()));
        }
    }

    pub(super) fn check_serving_servers(&self) {
        let checked = self
            .promises
            .owed
            .iter()
            .filter(|(server, owed)| !owed.is_empty() && !self.excused.contains(server));
        for (&server, owed) in checked.filter(|&(&server, _)| self.is_serving(server)) {
            // A request's purges lie side by side, so this checks each request once.
            let mut last = None;
            let is_news =
                |owed: &&Owed| owed.acknowledged.is_some() && last.replace(owed.ticket) != Some(owed.ticket);
            for &Owed { ticket, .. } in owed.values().filter(is_news) {
                let (now, age) = (self.now, self.now - self.promises.outcomes[&ticket].0);
                assert!(!self.is_done(ticket), "{now:?}: edge {server} serves without a purge that is done");
                assert!(
                    age < STALENESS_BOUND,
                    "{now:?}: edge {server} serves without a purge that is {age:?} old"
                );
            }
        }
    }
}
