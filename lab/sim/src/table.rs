//! The table of publishers: the production table, less the thread that installs it.
//!
//! Nodes that take the same entries in the same order get the same table, so only the first works it out.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use larkspur_protocol::{TableContent, TableEntry, TableUpdate};
use larkspur_publishers::{Encoded, Operation, Publisher, Publishers};
use larkspur_scenario::{Owner, Sighting, Table};
use larkspur_world::mix;
use parking_lot::Mutex;

use crate::cpu::TABLE_BYTE_NS;
use crate::environment::Host;
use crate::event::Input;
use crate::operators::TableEdit;

const INSTALL_NS: std::ops::Range<u64> = 50_000..2_000_000;
/// A whole fleet would take longer to fetch a first table of more publishers than to do the run.
const MOST_FETCHED_AT_BOOT: usize = 12_000;

/// A table, with those that nodes have made out of it.
#[derive(Default)]
pub struct SharedTable {
    publishers: Publishers,
    successors: Mutex<Vec<(TableEntry, Arc<Self>)>>,
    snapshot: OnceLock<TableContent>,
}

impl std::ops::Deref for SharedTable {
    type Target = Publishers;

    fn deref(&self) -> &Publishers {
        &self.publishers
    }
}

impl SharedTable {
    fn after(&self, entry: &TableEntry) -> Arc<Self> {
        let (version, TableContent { public, secret }) = (entry.version(), &entry.content);
        let are_equal = |a: &Bytes, b: &Bytes| std::ptr::eq(&a[..], &b[..]) || a == b;
        let is_same = |known: &TableEntry| {
            (known.version(), known.is_snapshot()) == (version, entry.is_snapshot())
                && are_equal(&known.content.public, public)
                && are_equal(&known.content.secret, secret)
        };
        let mut successors = self.successors.lock();
        if let Some((_, table)) = successors.iter().find(|(known, _)| is_same(known)) {
            return Arc::clone(table);
        }
        let mut publishers = self.publishers.clone();
        let outcome = match entry.is_snapshot() {
            true => Publishers::from_snapshot(version, public, secret).map(|whole| publishers = whole),
            false => publishers.apply(version, public, secret),
        };
        outcome.expect("the protocol hands over each version whole, and in order");
        Arc::clone(&successors.push_mut((entry.clone(), Arc::new(Self { publishers, ..Self::default() }))).1)
    }
}

#[derive(Default)]
pub struct Tables {
    pub empty: Arc<SharedTable>,
    /// A large first table, as an intake has signed it. The servers that boot with the world are handed it, and those
    /// that start later fetch it. No other server runs until the first has set it.
    pub first: OnceLock<Vec<TableEntry>>,
}

pub fn is_handed_to_edges(table: &Table) -> bool {
    table.members().nth(MOST_FETCHED_AT_BOOT).is_some()
}

/// Nothing here is secret, so a token is its holder's name.
pub fn token(holder: &str) -> String {
    holder.to_owned()
}

pub fn operations(table: &Table, edit: TableEdit) -> Vec<Operation> {
    let TableEdit::Change(change) = edit else {
        let origin = "http://origin.example".parse().expect("it is a URL");
        let preparation = table.preparation(&origin, &token);
        let is_large = is_handed_to_edges(table);
        let add = |site: u32| {
            let owner = Owner { site, is_heir: false };
            // A second name, drawn at random, makes a large table as hard to compress as a real one.
            let alias = format!("www.{:x}{:x}.example", mix(0, site.into()), mix(1, site.into()) as u16);
            let hosts = [owner.host()].into_iter().chain(is_large.then_some(alias)).collect();
            Operation::Add(Publisher::new(owner.id(), hosts, origin.clone()))
        };
        return table.members().map(add).chain(preparation).collect();
    };
    table.operations(change, &token)
}

pub fn content(Encoded { public, secret }: Encoded) -> TableContent {
    TableContent { public: public.into(), secret: secret.into() }
}

pub fn begin_install(update: TableUpdate, host: &mut Host) {
    let bytes: usize = update.entries.iter().map(|entry| entry.content.public.len()).sum();
    let install_ns = host.env.random.u64(INSTALL_NS).max(bytes as u64 * TABLE_BYTE_NS);
    host.complete(install_ns, Input::Install(Box::new(update)));
}

/// Puts the update in force, and returns a snapshot if the protocol wants one.
pub fn install(table: &mut Arc<SharedTable>, update: &TableUpdate, host: &mut Host) -> Option<TableContent> {
    let Host { env, nic, .. } = host;
    for entry in &update.entries {
        *table = if entry.is_snapshot() { &env.shared.tables.empty } else { &*table }.after(entry);
    }
    env.record.sightings.push(Sighting {
        node: nic.node,
        at_us: env.timebase.harness_us(env.now_ns),
        version: table.version(),
        content: Some(env.shared.plan.table.content(table, &token)),
    });
    update.wants_snapshot.then(|| table.snapshot.get_or_init(|| content(table.publishers.snapshot())).clone())
}
