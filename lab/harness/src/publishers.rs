//! Gives a cluster the publishers that this run asks for, on top of those that an earlier run saved.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use larkspur_client::publishers::{Action, Endpoint, Intakes};
use larkspur_publishers::{Fields, Operation, Publisher, Publishers, PublishersFile};
use larkspur_service::publishers_file;

use crate::blueprint::{Addresses, Blueprint};
use crate::fleet::Fleet;

pub const PATIENCE: Duration = Duration::from_secs(90);

/// Returns once they are in force on every node.
pub async fn bring_up_to_date(fleet: &Arc<Fleet>) -> Result<()> {
    let fleet = Arc::clone(fleet);
    tokio::task::spawn_blocking(move || update(&fleet.blueprint))
        .await?
        .context("cannot set up the publishers")
}

/// For commands to these intakes.
pub fn client_of(blueprint: &Blueprint, intakes: impl IntoIterator<Item = usize>) -> Result<Intakes> {
    let endpoint =
        |node: &Addresses| Endpoint { admin: format!("http://{}", node.admin), secrets: blueprint.secrets() };
    Intakes::new(intakes.into_iter().map(|intake| endpoint(&blueprint.addresses[intake])).collect())
}

fn update(blueprint: &Blueprint) -> Result<()> {
    let intakes = client_of(blueprint, blueprint.lineup.present().into_keys())?;
    let read = || intakes.read()?.context("the intakes have stopped");
    let (version, PublishersFile { publishers: saved, .. }) = read()?;
    let wanted = (0..blueprint.publishers).map(|number| blueprint.publisher(number));
    let operations: Vec<_> = wanted.filter_map(|publisher| operation(&saved, publisher)).collect();
    if operations.is_empty() {
        return Ok(());
    }
    // As a replacement, which takes any number of publishers in one text.
    let wanted = saved.after(version + 1, &saved.plan(0, &operations)?)?;
    let text = PublishersFile::new(wanted).to_text();
    if let Err(error) = intakes.change(Action::Replace { text, version }, None) {
        // Intakes that have just started make changes of their own, and a replacement is for one version only.
        return if read()?.0 == version { Err(error) } else { update(blueprint) };
    }
    let (version, table) = intakes.pull(true)?.context("the intakes have stopped")?;
    publishers_file::write(&blueprint.publishers_path(), &table)?;
    ensure!(intakes.await_version(version, PATIENCE).is_everywhere, "some nodes do not take them up");
    Ok(())
}

fn operation(saved: &Publishers, mut wanted: Publisher) -> Option<Operation> {
    // An earlier run may have revoked it.
    wanted.tokens.retain(|token| !saved.is_revoked(&token.hash));
    match saved.by_id(&wanted.id) {
        Some(publisher) if publisher.origin == wanted.origin => None,
        Some(_) => {
            let fields = Fields { origin: Some((*wanted.origin).clone()), ..Fields::default() };
            Some(Operation::Set { id: wanted.id, fields })
        }
        None => saved.by_host(&wanted.hosts[0]).is_none().then_some(Operation::Add(wanted)),
    }
}
