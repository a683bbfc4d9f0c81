//! Asks each intake for its troubles. One without a disk stops voting, but still answers calls.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use larkspur_protocol::{PeerStatus, Standing};
use tokio::time::{Instant, sleep};

use super::record::{Health, Troubles};
use crate::peers::{Peers, Question, SHORT_PATIENCE};

const INTERVAL: Duration = Duration::from_secs(1);

pub async fn watch(health: Arc<Health>, peers: Peers) {
    let started = Instant::now();
    loop {
        let intakes = peers.statuses().await.unwrap_or_default();
        let question = Question::Troubles { uptime_ms: started.elapsed().as_millis() as u64 };
        health.hear(join_all(intakes.iter().map(|intake| troubles(&peers, intake, &question))).await);
        sleep(INTERVAL).await;
    }
}

async fn troubles(peers: &Peers, intake: &PeerStatus, question: &Question) -> Option<Troubles> {
    if intake.standing == Standing::Removed {
        return Some(Troubles::default());
    }
    let answer = peers.ask(intake.address, question, SHORT_PATIENCE).await;
    // Calls take no detour, as reports do.
    answer.or(intake.is_up().then(Troubles::default))
}
