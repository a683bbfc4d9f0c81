//! Keeps the register on disk, and in step with the other intakes'.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use larkspur_protocol::MAX_INTAKES;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::routes::{Routes, Stored};
use crate::peers::{Peers, Question};
use crate::state_file;

const INTERVAL: Duration = Duration::from_secs(1);
/// Until enough intakes have answered, receipts wait.
const FIRST_INTERVAL: Duration = Duration::from_millis(100);
/// The register of 4,000 servers is over 100 kB.
const PATIENCE: Duration = Duration::from_secs(3);
const WHAT: &str = "the register of servers";

pub fn start(path: PathBuf, peers: Peers) -> Arc<Routes> {
    let routes = Arc::new(Routes::new(state_file::read(&path, WHAT), peers.own));
    let kept = Arc::clone(&routes);
    tokio::spawn(peers.protocol.stopped().run_until_cancelled_owned(async move {
        let others = (0..MAX_INTAKES as u8).filter(|&index| index != peers.own);
        join(join_all(others.map(|index| copy(&kept, index, &peers))), save(&kept, path)).await
    }));
    routes
}

async fn copy(routes: &Routes, index: u8, peers: &Peers) {
    loop {
        let roster = peers.roster().await.unwrap_or_default();
        let asked_at = routes.latest();
        if roster.has(index)
            && let Some(answer) = ask(routes, index, peers).await
        {
            // An earlier release has none, and answers with nothing.
            if answer.is_empty() {
                routes.follow_earlier_release();
                routes.take_answer(index, asked_at, None);
            } else if let Ok(theirs) = postcard::from_bytes(&answer) {
                routes.take_answer(index, asked_at, theirs);
            }
        }
        let rerouted = routes.rerouted.notified();
        let is_awaited = roster.is_unknown() || roster.has(index) && !routes.has_answered(index);
        _ = timeout(if is_awaited { FIRST_INTERVAL } else { INTERVAL }, rerouted).await;
    }
}

async fn ask(routes: &Routes, index: u8, peers: &Peers) -> Option<Vec<u8>> {
    let question = postcard::to_stdvec(&Question::Register { unless: routes.digest() }).ok()?;
    peers.questions.ask_intake(peers.address(index).await.ok()?, &question, PATIENCE).await
}

async fn save(routes: &Routes, path: PathBuf) {
    let (mut saved, mut is_failing) = (Stored::default(), false);
    loop {
        let (register, path) = (routes.stored(), path.clone());
        if register != saved {
            let write = move || state_file::write(&path, &register, WHAT, is_failing).then_some(register);
            let written = spawn_blocking(write).await.ok().flatten();
            is_failing = written.is_none();
            saved = written.unwrap_or(saved);
        }
        routes.counted.notified().await;
    }
}
