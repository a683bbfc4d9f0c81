//! Asks each intake about its disk and its silent servers. An intake whose disk has failed still answers such calls.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use larkspur_protocol::{MAX_INTAKES, PeerStatus, SilentServers, Standing};
use tokio::time::sleep;

use super::record::HealthRecord;
use crate::peers::{OtherIntakes, PeerQuestion, SHORT_PATIENCE};

const INTERVAL: Duration = Duration::from_secs(1);

pub async fn watch(health: Arc<HealthRecord>, peers: OtherIntakes) {
    let watch_disks = async {
        loop {
            let intakes = peers.statuses().await.unwrap_or_default();
            let answers = join_all(intakes.iter().map(|intake| has_disk_failed(&peers, intake))).await;
            // With no answer, the last word stands.
            for (index, answer) in answers.into_iter().enumerate() {
                answer.inspect(|&has_failed| health.hear_of_disk(index, has_failed));
            }
            sleep(INTERVAL).await;
        }
    };
    tokio::join!(watch_disks, recall_silent_servers(&peers));
}

async fn has_disk_failed(peers: &OtherIntakes, intake: &PeerStatus) -> Option<bool> {
    if intake.standing == Standing::Removed {
        return Some(false);
    }
    let answer = peers.ask(intake.address, &PeerQuestion::HasDiskFailed, SHORT_PATIENCE).await;
    // Reports take a detour round a cut link and calls do not, so an intake may be up and yet not answer.
    answer.or(intake.is_up().then_some(false))
}

/// Each intake is asked until it has answered at a time when this one hears all servers. Any that this one has not heard
/// is silent there by then. An earlier answer is taken too, so that the list is soon of use.
///
/// An intake that gave both answers was listening before this one. So a server that only this one's file names has left.
async fn recall_silent_servers(peers: &OtherIntakes) {
    let (mut answered, mut is_elder) = ([None; MAX_INTAKES], [false; MAX_INTAKES]);
    loop {
        if let Some(status) = peers.protocol.call(|machine, now| machine.core().brief_status(now)).await {
            let stage = Some(!status.may_miss_servers);
            let others = (0..).zip(&status.intakes).zip(&mut answered);
            let due = others.filter(|((index, it), at)| *index != peers.own && it.is_heard() && **at < stage);
            for ((_, intake), at) in Vec::from_iter(due) {
                let answer = peers.ask::<Option<SilentServers>>(
                    intake.address,
                    &PeerQuestion::SilentServers,
                    SHORT_PATIENCE,
                );
                if let Some(servers) = answer.await.flatten() {
                    *at = peers
                        .protocol
                        .call(|machine, now| machine.recall_servers(now, servers))
                        .await
                        .and(stage);
                }
            }
            is_elder.iter_mut().zip(answered).for_each(|(is_elder, at)| *is_elder |= at == Some(false));
            let elders = || (0..status.intakes.len()).filter(|&index| is_elder[index]);
            let have_left = elders().any(|index| answered[index] == Some(true));
            let is_due = !status.may_miss_servers
                && (have_left || !elders().any(|index| status.intakes[index].is_heard()));
            let is_settled = is_due
                && peers
                    .protocol
                    .call(move |machine, now| machine.settle_servers(now, have_left))
                    .await
                    .is_some();
            let has_answered =
                |index: usize| index == usize::from(peers.own) || answered[index] == Some(true);
            if is_settled
                && status
                    .intakes
                    .iter()
                    .enumerate()
                    .all(|(index, it)| has_answered(index) || it.standing == Standing::Removed)
            {
                return;
            }
        }
        sleep(INTERVAL).await;
    }
}
