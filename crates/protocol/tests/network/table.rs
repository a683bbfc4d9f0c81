//! A stand-in for the table of publishers, and the promises about it. Each change appends to both parts.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use larkspur_protocol::{TableContent, TableRefusal, TableUpdate};
use larkspur_types::{STALENESS_BOUND, Time, lease_term};

use super::{Net, NodeId, Ticket, secs};

/// A host's table.
#[derive(Default)]
pub struct Table {
    pub version: u64,
    pub public: Vec<u8>,
    pub secret: Vec<u8>,
    /// While set, no update is put in force.
    pub is_held: bool,
    pub snapshots_installed: usize,
    /// While set, a snapshot is not ready.
    pub is_snapshot_slow: bool,
    snapshot: Option<TableContent>,
    /// On an intake, the time of its lease for tokens.
    pub confirmed: Option<Time>,
    pub(super) update: Option<TableUpdate>,
    pub(super) outcomes: Vec<(Ticket, Result<u64, TableRefusal>)>,
    /// The version that the network last looked at.
    reviewed: u64,
}

impl Table {
    /// Applies any waiting update, and returns the argument for `handle_table_installed`.
    pub(super) fn install(&mut self) -> Option<Option<TableContent>> {
        let update = self.update.take_if(|_| !self.is_held)?;
        for entry in update.entries {
            if entry.is_snapshot() {
                (self.public, self.secret) = Default::default();
                self.snapshots_installed += 1;
            }
            self.public.extend_from_slice(&entry.content.public);
            self.secret.extend_from_slice(&entry.content.secret);
            self.version = entry.version();
        }
        let whole =
            || TableContent { public: self.public.clone().into(), secret: self.secret.clone().into() };
        self.snapshot = update.wants_snapshot.then(whole).or(self.snapshot.take());
        Some(self.snapshot.take_if(|_| update.lacks_snapshot || !self.is_snapshot_slow))
    }
}

#[derive(Default)]
pub(super) struct TablePromises {
    outcomes: BTreeMap<Ticket, Result<u64, TableRefusal>>,
    /// A checksum of each version's public part, as some node had it.
    versions: BTreeMap<u64, u64>,
    /// For each node, the versions that it has yet to install, and when on its clock they were acknowledged.
    owed: BTreeMap<NodeId, Vec<(u64, Time)>>,
}

impl Net {
    /// Proposes to append `text` to the version in force there, with its capitals as the secret. No time passes.
    #[track_caller]
    pub fn propose(&mut self, intake: NodeId, text: &[u8]) -> Ticket {
        let (ticket, base) = (self.next_ticket, self.table(intake).version);
        self.next_ticket += 1;
        let change = TableContent { public: text.to_vec().into(), secret: text.to_ascii_uppercase().into() };
        self.with_intake(intake, |intake, now, host| intake.propose_table(now, ticket, base, change, host));
        ticket
    }

    pub fn table_outcome(&self, ticket: Ticket) -> Option<Result<u64, TableRefusal>> {
        self.table_promises.outcomes.get(&ticket).copied()
    }

    /// Proposes a change, and runs until it is acknowledged. Returns its version.
    #[track_caller]
    pub fn acknowledged_change(&mut self, intake: NodeId, text: &[u8]) -> u64 {
        let ticket = self.propose(intake, text);
        self.run_until(secs(60), |net| net.table_outcome(ticket).is_some());
        self.table_outcome(ticket).unwrap().expect("the change is acknowledged")
    }

    pub fn table(&self, node: NodeId) -> &Table {
        &self[node].host.table
    }

    /// Whether every running node has at least this version in force.
    pub fn all_have(&self, version: u64) -> bool {
        self.ids().all(|node| !self[node].is_running() || self.table(node).version >= version)
    }

    /// The highest version that any running intake says is in force everywhere.
    pub fn table_done(&self) -> u64 {
        self.machines.iter().filter_map(|machine| Some(machine.intake()?.table_done())).max().unwrap_or(0)
    }

    /// The highest version before which, by some running intake's word, no server asks an origin.
    pub fn routes_done(&self) -> u64 {
        self.machines.iter().filter_map(|machine| Some(machine.intake()?.routes_done())).max().unwrap_or(0)
    }

    pub fn has_origin_lease(&self, server: NodeId) -> bool {
        self[server].server().is_some() && self[server].now() < self[server].host.origins_until
    }

    pub fn takes_tokens(&self, intake: NodeId) -> bool {
        let is_valid = |as_of| self[intake].now() - as_of < lease_term(STALENESS_BOUND);
        self[intake].is_running() && self.table(intake).confirmed.is_some_and(is_valid)
    }

    pub(super) fn review_table(&mut self, node: NodeId) {
        for (ticket, outcome) in std::mem::take(&mut self[node].host.table.outcomes) {
            assert!(self.table_promises.outcomes.insert(ticket, outcome).is_none(), "settled twice");
            for (other, machine) in self.machines.iter().enumerate() {
                let owed = self.table_promises.owed.entry(other).or_default();
                owed.extend(outcome.map(|version| (version, machine.now())));
            }
        }
        if !self.checks_promises {
            return;
        }
        let (now, machine) = (self.now, &mut self.machines[node]);
        let table = &mut machine.host.table;
        if std::mem::replace(&mut table.reviewed, table.version) != table.version {
            let checksum = BuildHasherDefault::<DefaultHasher>::new().hash_one(&table.public);
            let known = *self.table_promises.versions.entry(table.version).or_insert(checksum);
            assert_eq!(checksum, known, "{now:?}: node {node} has another version {}", table.version);
            let secret =
                if machine.intake_config.is_some() { table.public.to_ascii_uppercase() } else { Vec::new() };
            assert!(table.secret == secret, "{now:?}: node {node} has the wrong secrets");
        }
        let owed = self.table_promises.owed.entry(node).or_default();
        owed.retain(|&(version, _)| version > table.version);
        if let Some(&(version, acknowledged)) = owed.first().filter(|_| !self.excused.contains(&node)) {
            let as_of = table.confirmed.or_else(|| machine.host.confirmed());
            assert!(
                as_of <= Some(acknowledged),
                "{now:?}: node {node} was confirmed without version {version}"
            );
        }
    }

    pub(super) fn check_table_done(&self) {
        let (now, done) = (self.now, self.routes_done());
        for server in
            self.ids().filter(|&server| self.has_origin_lease(server) && !self.excused.contains(&server))
        {
            assert!(
                self.table(server).version >= done,
                "{now:?}: edge {server} asks origins without version {done}"
            );
        }
        let done = self.table_done();
        for node in
            self.ids().filter(|&node| self.table(node).version < done && !self.excused.contains(&node))
        {
            let is_trusted = self.is_serving(node) || self.takes_tokens(node);
            assert!(!is_trusted, "{now:?}: node {node} works without version {done}, which is done");
        }
    }
}
