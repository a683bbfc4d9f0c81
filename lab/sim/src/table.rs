//! One process's table of publishers: the production table, less the thread that installs it.

use larkspur_protocol::{TableContent, TableUpdate};
use larkspur_publishers::{Encoded, Operation, Publisher, Publishers};
use larkspur_scenario::{Owner, Sighting, Table};

use crate::environment::Host;
use crate::event::Input;
use crate::operators::TableEdit;

const INSTALL_NS: std::ops::Range<u64> = 50_000..2_000_000;

/// Nothing here is secret, so a token is its holder's name.
pub fn token(holder: &str) -> String {
    holder.to_owned()
}

pub fn operations(table: &Table, edit: TableEdit) -> Vec<Operation> {
    let TableEdit::Change(change) = edit else {
        let origin = "http://origin.example".parse().expect("it is a URL");
        let preparation = table.preparation(&origin, &token);
        let owners = table.members().map(|site| Owner { site, is_heir: false });
        let add =
            |owner: Owner| Operation::Add(Publisher::new(owner.id(), vec![owner.host()], origin.clone()));
        return owners.map(add).chain(preparation).collect();
    };
    table.operations(change, &token)
}

pub fn content(Encoded { public, secret }: Encoded) -> TableContent {
    TableContent { public: public.into(), secret: secret.into() }
}

pub fn begin_install(update: TableUpdate, host: &mut Host) {
    let install_ns = host.env.random.u64(INSTALL_NS);
    host.complete(install_ns, Input::Install(Box::new(update)));
}

/// Puts the update in force, and returns a snapshot if the protocol wants one.
pub fn install(table: &mut Publishers, update: &TableUpdate, host: &mut Host) -> Option<TableContent> {
    for entry in &update.entries {
        let TableContent { public, secret } = &entry.content;
        let outcome = match entry.is_snapshot() {
            true => Publishers::from_snapshot(entry.version(), public, secret).map(|whole| *table = whole),
            false => table.apply(entry.version(), public, secret),
        };
        outcome.expect("the protocol hands over each version whole, and in order");
    }
    let Host { env, nic, .. } = host;
    env.record.sightings.push(Sighting {
        node: nic.node,
        at_us: env.timebase.harness_us(env.now_ns),
        version: table.version(),
        content: Some(env.shared.plan.table.content(table, &token)),
    });
    update.wants_snapshot.then(|| content(table.snapshot()))
}
