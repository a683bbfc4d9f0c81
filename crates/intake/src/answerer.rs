//! Answers the other intakes' questions, and this one's own.

use std::sync::Arc;

use anyhow::{Context, Result};
use larkspur_history::Recorder;
use postcard::to_stdvec;
use tokio::sync::Mutex;

use crate::disk::DiskFailure;
use crate::history::Witnessing;
use crate::peers::{OtherIntakes, PeerQuestion};

/// Searches take turns, and so do look-ups of single purges, and reads for feeds. Questions thus take at most three cores from purging.
struct Answerer {
    recorder: Recorder,
    witnessing: Arc<Witnessing>,
    disk_failure: DiskFailure,
    peers: OtherIntakes,
    searching: Mutex<()>,
    finding: Mutex<()>,
    feeding: Mutex<()>,
}

pub fn start(
    peers: &OtherIntakes,
    recorder: Recorder,
    witnessing: Arc<Witnessing>,
    disk_failure: DiskFailure,
) {
    let answerer = Arc::new(Answerer {
        recorder,
        witnessing,
        disk_failure,
        peers: peers.clone(),
        searching: ().into(),
        finding: ().into(),
        feeding: ().into(),
    });
    peers.questions.answer_with(move |question| {
        let answerer = Arc::clone(&answerer);
        async move { answerer.answer(&question).await.unwrap_or_default() }
    });
}

impl Answerer {
    async fn answer(&self, question: &[u8]) -> Result<Vec<u8>> {
        Ok(match postcard::from_bytes(question)? {
            PeerQuestion::Rows(wanted) => self.recorder.rows_for(wanted).await?.encode()?,
            PeerQuestion::AppliedSet => to_stdvec(&self.recorder.inventory())?,
            PeerQuestion::HasDiskFailed => to_stdvec(&self.disk_failure.get().is_some())?,
            PeerQuestion::SilentServers => {
                to_stdvec(&self.peers.protocol.call(|it, now| it.core().silent_servers(now)).await.flatten())?
            }
            PeerQuestion::RecallServers(index) => {
                let from =
                    self.peers.statuses().await.ok().and_then(|it| Some(it.get(usize::from(index))?.address));
                to_stdvec(&self.peers.recall_servers(from.context("no such intake is known")?).await)?
            }
            PeerQuestion::Search(query) => {
                let _turn = self.searching.lock().await;
                self.witnessing.adopt_orphans().await?;
                to_stdvec(&self.recorder.search(query).await?)?
            }
            PeerQuestion::Find { publisher, id } => {
                let _turn = self.finding.lock().await;
                self.witnessing.adopt_orphans().await?;
                let before = id.network.is_named().then_some(id.network);
                to_stdvec(&self.recorder.find(publisher, id.id(), before).await?)?
            }
            PeerQuestion::Records { network, stream, span } => {
                // An intake whose disk fails still gives what it has.
                _ = tokio::join!(self.witnessing.adopt_orphans(), self.recorder.flush());
                let _turn = self.feeding.lock().await;
                to_stdvec(&self.recorder.records_within(network, stream, span).await?)?
            }
            PeerQuestion::Brief { publisher, id } => match self.recorder.recent(&publisher, id.id()) {
                None => {
                    let _turn = self.finding.lock().await;
                    to_stdvec(&self.recorder.brief(publisher, id.id()).await?)?
                }
                recent => to_stdvec(&recent)?,
            },
        })
    }
}
