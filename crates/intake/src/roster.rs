//! Lets an operator change who the intakes are, and stops one that has been removed or is left alone.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use axum::extract::Request;
use axum::routing::post;
use axum::{Json, Router};
use http::StatusCode;
use larkspur_history::Recorder;
use larkspur_protocol::{IntakeState, PeerStatus, Roster, RosterChange, Standing};
use larkspur_runtime::{Machine, Protocol, Report};
use larkspur_service::{CancellationToken, Config, Verifier, check_city};
use larkspur_types::Time;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::Settings;
use crate::machine::IntakeMachine;

/// Takes a [`RosterChange`] or `null`, and gives each intake's status. The change is asked for until that shows it.
pub const ROSTER_PATH: &str = "/intakes";
/// Takes `null`, gives up the missing intakes, and says whether the intake now takes purges and changes.
pub const GIVE_UP_PATH: &str = "/intakes/give-up";
/// Long enough for the command that removed an intake to hear of that from it, and for one that has started on an old
/// roster to hear that it has been added again.
const NOTICE: Duration = Duration::from_secs(1);

pub const ALONE: &str = "this is the network's only intake, so a purge would be saved on one disk in one city. \
    For a trial, or until `larkspur intakes add` has added another, put `one_disk_trial = true` under [intake]";

/// Refuses a config that would start a network of one intake, unless it asks for that.
pub fn check_company(config: &Config<Settings>) -> anyhow::Result<()> {
    anyhow::ensure!(config.role.one_disk_trial || !founds_alone(config), ALONE);
    Ok(())
}

/// For the admin port.
pub fn routes(
    config: &Config<Settings>,
    protocol: Protocol<IntakeMachine>,
    verifier: Arc<Verifier>,
) -> Router {
    let lone_config: Option<PathBuf> = config.path.clone().filter(|_| founds_alone(config));
    let is_trial = config.role.one_disk_trial;
    let (word_to, word_verifier) = (protocol.clone(), Arc::clone(&verifier));
    let give_up = async move |signed: Request| {
        let () = word_verifier.signed_json(signed).await?;
        let is_done =
            word_to.call(give_up).await.ok_or((StatusCode::SERVICE_UNAVAILABLE, "it is stopping".into()))?;
        is_done.map(Json).map_err(|error| (StatusCode::CONFLICT, error.to_string()))
    };
    let change = async move |signed: Request| {
        let change: Option<RosterChange> = verifier.signed_json(signed).await?;
        if let (Some(RosterChange::Add { .. }), Some(path)) = (&change, lone_config.clone()) {
            let checked = spawn_blocking(move || check_lone_config(&path))
                .await
                .unwrap_or_else(|error| Err(error.into()));
            checked.map_err(|error| (StatusCode::CONFLICT, format!("{error:#}")))?;
        }
        let call = protocol.call(move |machine, now| answer(machine, now, change, is_trial));
        let not_ready =
            || (StatusCode::SERVICE_UNAVAILABLE, "this intake is not accepting purges".to_owned());
        let intakes = call.await.flatten().ok_or_else(not_ready)?;
        intakes.map(Json).map_err(|error| (StatusCode::CONFLICT, error.to_string()))
    };
    Router::new().route(ROSTER_PATH, post(change)).route(GIVE_UP_PATH, post(give_up))
}

/// A word that could not be used at once would lie in wait for a later outage, so it is refused.
fn give_up(machine: &mut IntakeMachine, now: Time) -> anyhow::Result<bool> {
    let status = machine.core().status(now);
    let heard = (0..).zip(&status.intakes).filter(|(_, peer)| peer.is_heard()).map(|(index, _)| index);
    anyhow::ensure!(
        machine.core().roster().voters().are_most(heard),
        "this intake hears no majority. Start or replace enough intakes for one first"
    );
    machine.trust_disks();
    Ok(status.state == IntakeState::Accepting && !status.is_table_frozen)
}

/// `None` if another intake should be asked. One that is out of touch would refuse what the others can do.
fn answer(
    machine: &mut IntakeMachine,
    now: Time,
    change: Option<RosterChange>,
    is_trial: bool,
) -> Option<anyhow::Result<Vec<PeerStatus>>> {
    // Unlike the protocol's own status, it knows whose disk hangs.
    let Report::Intake(status) = machine.report(now) else { return None };
    let Some(change) = change else {
        return (status.state != IntakeState::Unlisted).then_some(Ok(status.intakes));
    };
    (status.state == IntakeState::Accepting).then(|| {
        check(&change, status.present().all(|intake| intake.address.is_ipv4()))?;
        anyhow::ensure!(
            is_trial || !leaves_one(&change, machine.core().roster()),
            "that would leave one intake, and a purge must be saved in two cities. Add another first, or for a \
             trial restart both with `one_disk_trial = true` under [intake]"
        );
        machine.change_roster(now, change)?;
        Ok(status.intakes)
    })
}

fn leaves_one(change: &RosterChange, roster: &Roster) -> bool {
    let RosterChange::Remove { city } = change else { return false };
    let voters = roster.voters();
    voters.count() == 2 && roster.find(city).is_some_and(|(index, _)| voters.contains(index))
}

fn founds_alone(config: &Config<Settings>) -> bool {
    config.index.is_none() && config.intakes.len() == 1
}

/// On an empty or old disk only the config can say that the network has grown. It counts from the next start, so the
/// file is read afresh and nothing need restart.
fn check_lone_config(path: &Path) -> anyhow::Result<()> {
    anyhow::ensure!(
        !founds_alone(&Config::load(path)?),
        "first put `index = 0` at the top of {}, with no restart. Without it, that intake would start a \
         network of its own if it lost its disk",
        path.display()
    );
    Ok(())
}

fn check(change: &RosterChange, is_ipv4: bool) -> anyhow::Result<()> {
    let RosterChange::Add { city, address } = change else { return Ok(()) };
    anyhow::ensure!(
        !address.ip().is_unspecified() && address.port() != 0 && address.is_ipv4() == is_ipv4,
        "other nodes cannot send to {address}: give a real address and port, of the network's kind"
    );
    check_city(city)
}

/// A new intake is not listed either, until it has heard that it was added.
pub async fn stop_when_removed(protocol: Protocol<IntakeMachine>, shutdown: CancellationToken) {
    let (mut was_listed, mut was_out) = (false, false);
    loop {
        if protocol.call(|machine, now| machine.must_stop_alone(now)).await == Some(true) {
            return shutdown.cancel();
        }
        let standing = protocol.call(|machine, _| machine.core().standing()).await;
        let is_out = matches!(standing, Some(Standing::Leaving | Standing::Removed));
        if was_listed && was_out && is_out {
            break;
        }
        was_listed |= standing.is_some_and(|standing| standing != Standing::Removed);
        was_out = is_out;
        sleep(NOTICE).await;
    }
    tracing::info!("this intake has been removed from the network, and stops");
    shutdown.cancel();
}

/// If the intake is leaving, waits until others have its history. They copy from it for as long as it runs.
pub async fn hand_over_history(protocol: &Protocol<IntakeMachine>, recorder: &Recorder) {
    let streams_if_leaving = |machine: &mut IntakeMachine, _| {
        (machine.core().standing() == Standing::Leaving).then(|| machine.core().roster().members.len())
    };
    if protocol.call(streams_if_leaving).await.flatten().is_none() || recorder.end().await.is_err() {
        return;
    }
    tracing::info!("waiting until the other intakes have copied the history of purges");
    while let Some(streams) = protocol.call(streams_if_leaving).await.flatten() {
        if timeout(NOTICE, recorder.copied(streams)).await.is_ok() {
            return;
        }
    }
    tracing::warn!("it was out of touch for too long, so some of the history may be only on this disk");
}
