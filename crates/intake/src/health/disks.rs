//! An intake without a disk stops voting, but still answers calls. So each is asked about it.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use larkspur_protocol::{PeerStatus, Standing};
use tokio::time::sleep;

use super::record::Health;
use crate::peers::{Peers, Question, SHORT_PATIENCE};

const INTERVAL: Duration = Duration::from_secs(1);

pub async fn watch(health: Arc<Health>, peers: Peers) {
    loop {
        let intakes = peers.statuses().await.unwrap_or_default();
        let answers = join_all(intakes.iter().map(|intake| has_failed(&peers, intake))).await;
        for (index, answer) in answers.into_iter().enumerate() {
            // With no answer, the last one stands.
            if let Some(has_failed) = answer {
                health.note_disk(index, has_failed);
            }
        }
        sleep(INTERVAL).await;
    }
}

async fn has_failed(peers: &Peers, intake: &PeerStatus) -> Option<bool> {
    if intake.standing == Standing::Removed {
        return Some(false);
    }
    let answer = peers.ask(intake.address, &Question::HasDiskFailed, SHORT_PATIENCE).await;
    // Calls take no detour, as reports do.
    answer.or(intake.is_up().then_some(false))
}
