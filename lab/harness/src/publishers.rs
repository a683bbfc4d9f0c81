//! Gives a cluster the publishers that this run asks for, on top of those that an earlier run saved.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use larkspur_client::publishers::Intakes;
use larkspur_intake::IntakeSettings;
use larkspur_publishers::{Fields, Operation, OperatorToken, Publisher, Publishers, PublishersFile};
use larkspur_service::{NodeConfig, publishers_file};

use crate::blueprint::Blueprint;
use crate::fleet::Fleet;

pub const PATIENCE_S: u32 = 90;

/// Returns once they are in force on every node.
pub async fn bring_up_to_date(fleet: &Arc<Fleet>) -> Result<()> {
    let fleet = Arc::clone(fleet);
    tokio::task::spawn_blocking(move || update(&fleet.blueprint))
        .await?
        .context("cannot set up the publishers")
}

/// Tells the intake with this config that its network is new.
pub async fn approve_new(config: PathBuf) -> Result<()> {
    let approve = move || {
        let intake = Intakes::local([NodeConfig::<IntakeSettings>::load(&config)?.role])?;
        intake.change(vec![Operation::ApproveNew {}], 0).map(drop)
    };
    tokio::task::spawn_blocking(approve).await?
}

/// For commands to these intakes.
pub fn client_of(blueprint: &Blueprint, intakes: impl IntoIterator<Item = usize>) -> Result<Intakes> {
    let urls = intakes.into_iter().map(|intake| format!("http://{}", blueprint.addresses[intake].service));
    Intakes::at(Intakes::local_client(), urls, &blueprint.operator_token())
}

fn update(blueprint: &Blueprint) -> Result<()> {
    // An earlier run's table may lack the operator's token. With no intake on this machine there was no earlier run.
    let present = || blueprint.lineup.present().into_keys();
    let configs =
        present().flat_map(|intake| NodeConfig::<IntakeSettings>::load(&blueprint.files(intake).config));
    let local = Intakes::local(configs.map(|config| config.role))?;
    let intakes = if local.is_empty() { client_of(blueprint, present())? } else { local };
    let read = || intakes.read()?.context("the intakes have stopped");
    let (version, PublishersFile { publishers: saved, .. }) = read()?;
    let wanted = (0..blueprint.publishers).map(|number| blueprint.publisher(number));
    let mut operations: Vec<_> = wanted.filter_map(|publisher| operation(&saved, publisher)).collect();
    let is_new =
        |it: &OperatorToken| saved.operator(&it.token.hash).is_none() && !saved.is_revoked(&it.token.hash);
    operations.extend(Some(blueprint.operator()).filter(is_new).map(Operation::AddOperator));
    if operations.is_empty() {
        return Ok(());
    }
    // As a replacement, which takes any number of publishers in one text.
    let wanted = saved.after(version + 1, &saved.plan(0, &operations)?)?;
    if let Err(error) = intakes.push(&PublishersFile::new(wanted), Some(version), 0) {
        // Intakes that have just started make changes of their own, and a replacement is for one version only.
        return if read()?.0 == version { Err(error) } else { update(blueprint) };
    }
    let (_, table) = intakes.pull(true)?.context("the intakes have stopped")?;
    publishers_file::write(&blueprint.publishers_path(), &table)?;
    // This names no origin, so it does not wait for an earlier run's edges, whose leases on theirs may still run.
    let always_met = Operation::Expect { id: String::new(), etags: Vec::new() };
    let changed = intakes.change(vec![always_met], PATIENCE_S)?.context("the intakes have stopped")?;
    ensure!(changed.error.is_none(), "some nodes do not take them up");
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
