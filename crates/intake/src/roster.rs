//! Lets an operator change who the intakes are, and stops one that has been removed or is left alone.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use larkspur_history::Recorder;
use larkspur_protocol::{IntakeState, PeerStatus, Roster, RosterChange, Standing};
use larkspur_runtime::{CoreReport, Machine, Protocol};
use larkspur_service::{CancellationToken, NodeConfig, check_city};
use larkspur_types::Time;
use tokio::time::{sleep, timeout};

use crate::IntakeSettings;
use crate::history::Witnessing;
use crate::machine::IntakeMachine;

/// How long a removed intake waits before it stops. The command that removed it gets its answer meanwhile, and an
/// intake that started on an old roster can hear that it has been added again.
const NOTICE: Duration = Duration::from_secs(1);

/// How long a stop waits for the history's last records to be copied. Its disk may be about to be replaced.
const COPY_PATIENCE: Duration = Duration::from_secs(1);
/// It waits so many times while the intake that copies is heard and can write, since that may only be slow.
const COPY_ROUNDS: usize = 10;

pub const ALONE: &str = "this is the network's only intake, so a purge would be saved on one disk in one city. \
    For a trial, or until `larkspur intakes add` has added another, put `one_disk_trial = true` under [intake]";

/// Refuses a config that would start a network of one intake, unless it asks for that.
pub fn check_company(config: &NodeConfig<IntakeSettings>) -> anyhow::Result<()> {
    anyhow::ensure!(config.role.one_disk_trial || !founds_alone(config), ALONE);
    Ok(())
}

/// What this intake's config has to say on a change of the intakes.
#[derive(Clone)]
pub struct RosterRules {
    /// The config's path, if that config would found a network of one intake.
    lone_config: Option<PathBuf>,
    is_trial: bool,
}

impl RosterRules {
    pub fn of(config: &NodeConfig<IntakeSettings>) -> Self {
        Self {
            lone_config: config.path.clone().filter(|_| founds_alone(config)),
            is_trial: config.role.one_disk_trial,
        }
    }

    /// Refuses to add an intake while this one's config would found a new network after a loss of its disk. The file is
    /// read afresh, since it matters only at the next start.
    pub fn check_growth(&self) -> anyhow::Result<()> {
        let Some(path) = &self.lone_config else { return Ok(()) };
        anyhow::ensure!(
            !founds_alone(&NodeConfig::load(path)?),
            "first put `index = 0` at the top of {}, with no restart. Without it, that intake would start a \
             network of its own if it lost its disk",
            path.display()
        );
        Ok(())
    }

    /// Starts the change. `None` if another intake should be asked, since this one is not accepting.
    pub fn ask_for(
        &self,
        machine: &mut IntakeMachine,
        now: Time,
        change: RosterChange,
    ) -> Option<anyhow::Result<Vec<PeerStatus>>> {
        let checked = self.check(machine, now, &change)?;
        Some(checked.and_then(|intakes| Ok(machine.change_roster(now, change).map(|()| intakes)?)))
    }

    /// As [`Self::ask_for`], but it starts nothing.
    pub fn check(
        &self,
        machine: &IntakeMachine,
        now: Time,
        change: &RosterChange,
    ) -> Option<anyhow::Result<Vec<PeerStatus>>> {
        let status = machine.core().brief_status(now);
        (status.state == IntakeState::Accepting).then(|| {
            check(change, status.present().all(|intake| intake.address.is_ipv4()))?;
            anyhow::ensure!(
                self.is_trial || !leaves_one(change, machine.core().roster()),
                "that would leave one intake, and a purge must be saved in two cities. Add another first, or for a \
                 trial restart both with `one_disk_trial = true` under [intake]"
            );
            machine.core().check_roster_change(now, change)?;
            Ok(status.intakes)
        })
    }
}

pub fn list(machine: &mut IntakeMachine, now: Time) -> Option<anyhow::Result<Vec<PeerStatus>>> {
    // Unlike the protocol's own status, it knows whose disk hangs.
    let CoreReport::Intake(status) = machine.brief_report(now) else { return None };
    (status.state != IntakeState::Unlisted).then_some(Ok(status.intakes))
}

/// Gives up the missing intakes, and returns whether this one is fully working again. It is refused without a majority,
/// or it would stay pending and take effect in some later outage.
pub fn give_up(machine: &mut IntakeMachine, now: Time) -> anyhow::Result<bool> {
    let status = machine.core().brief_status(now);
    let heard = (0..).zip(&status.intakes).filter(|(_, peer)| peer.is_heard()).map(|(index, _)| index);
    anyhow::ensure!(
        machine.core().roster().voters().are_most(heard),
        "this intake hears no majority. Start or replace enough intakes for one first"
    );
    machine.trust_disks();
    Ok(status.state == IntakeState::Accepting && !status.is_table_frozen)
}

fn leaves_one(change: &RosterChange, roster: &Roster) -> bool {
    let RosterChange::Remove { city } = change else { return false };
    let voters = roster.voters();
    voters.count() == 2 && roster.find(city).is_some_and(|(index, _)| voters.contains(index))
}

fn founds_alone(config: &NodeConfig<IntakeSettings>) -> bool {
    config.index.is_none() && config.intakes.len() == 1
}

fn check(change: &RosterChange, is_ipv4: bool) -> anyhow::Result<()> {
    let RosterChange::Add { city, address } = change else { return Ok(()) };
    anyhow::ensure!(
        !address.ip().is_unspecified() && address.port() != 0 && address.is_ipv4() == is_ipv4,
        "other nodes cannot send to {address}: give a real address and port, of the network's kind"
    );
    check_city(city)
}

/// Shuts down once this intake is removed or left alone. A new intake is unlisted at first, which is no removal.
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
    let owes = async || protocol.call(|machine, _| machine.core().owes_handoff()).await == Some(true);
    if owes().await {
        tracing::warn!(
            "this intake has been removed, and runs on until a present intake has the purges that it holds"
        );
        while owes().await {
            sleep(NOTICE).await;
        }
    }
    tracing::info!("this intake has been removed from the network, and stops");
    shutdown.cancel();
}

/// Waits until others have its history, but only for a moment unless it is leaving. They copy from it for as long as it runs.
pub async fn hand_over_history(
    protocol: &Protocol<IntakeMachine>,
    recorder: &Recorder,
    witnessing: &Arc<Witnessing>,
) {
    let streams_if_leaving = |machine: &mut IntakeMachine, _| {
        (machine.core().standing() == Standing::Leaving).then(|| machine.core().roster().members.len())
    };
    let is_leaving = protocol.call(streams_if_leaving).await.flatten().is_some();
    if is_leaving {
        witnessing.adopt_for_leaving().await;
    }
    // The recorder logs its own failures.
    if recorder.end().await.is_err() {
        return;
    }
    if !is_leaving {
        return await_own_copy(protocol, recorder).await;
    }
    tracing::info!("waiting until the other intakes have copied the history of purges");
    while let Some(streams) = protocol.call(streams_if_leaving).await.flatten() {
        if timeout(NOTICE, recorder.copied(streams)).await.is_ok() {
            return;
        }
    }
    tracing::warn!("it was out of touch for too long, so some of the history may be only on this disk");
}

/// Searches warn of any records that get no copy and are then lost with the disk.
async fn await_own_copy(protocol: &Protocol<IntakeMachine>, recorder: &Recorder) {
    for round in 0..COPY_ROUNDS {
        let Some(status) = protocol.call(|machine, now| machine.core().brief_status(now)).await else {
            return;
        };
        let is_there = |intake: &PeerStatus| intake.is_heard() || intake.is_up();
        let may_come = match round {
            0 => status.present().filter(|it| is_there(it)).count() > 1,
            _ => {
                let stand_in = recorder.working_stand_in().and_then(|it| status.intakes.get(usize::from(it)));
                stand_in.is_some_and(is_there)
            }
        };
        if !may_come || timeout(COPY_PATIENCE, recorder.own_stream_copied()).await.is_ok() {
            return;
        }
    }
}
