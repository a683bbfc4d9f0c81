//! Asks the intakes for their history. A search asks them all, and a look-up the likeliest first.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use larkspur_history::{
    FoundRecord, Incompleteness, MergedResults, PurgeRecord, Query, RecordedRequest, Recorder, Spot,
};
use larkspur_protocol::{NetworkId, PeerStatus, PurgeId, Standing};
use larkspur_service::pool::FairPool;
use larkspur_service::{BoundNode, LivePublishers};

use super::keeping::{HistoryKeeper, keepers};
use super::turns::Turns;
use crate::failure::ApiError;
use crate::id::IdKey;
use crate::peers::{OtherIntakes, PeerQuestion, SHORT_PATIENCE};

const PATIENCE: Duration = Duration::from_secs(3);
const MAX_FINDS: usize = 128;

pub struct History {
    pub recorder: Recorder,
    pub keeping: Arc<HistoryKeeper>,
    pub turns: Turns,
    pub(super) peers: OtherIntakes,
    pub(super) publishers: LivePublishers,
    pub(super) ids: IdKey,
    finds: FairPool<String>,
}

impl History {
    /// Begins to copy from the other intakes.
    pub fn start(recorder: Recorder, node: &BoundNode, peers: &OtherIntakes) -> Arc<Self> {
        Arc::new(Self {
            keeping: HistoryKeeper::start(recorder.clone(), peers.clone()),
            recorder,
            peers: peers.clone(),
            publishers: node.publishers.clone(),
            ids: IdKey::derive(&node.fingerprint_key),
            turns: Turns::default(),
            finds: FairPool::new(MAX_FINDS),
        })
    }

    pub(super) async fn search(&self, query: &Query) -> Result<MergedResults, ApiError> {
        self.keeping.note_removals(&self.peers.roster().await?).await;
        let (intakes, question) = (self.peers.statuses().await?, PeerQuestion::Search(query.clone()));
        let is_removed = |index: u8| intakes[usize::from(index)].standing == Standing::Removed;
        let is_unstarted = |index: u8| {
            let PeerStatus { standing, epoch, .. } = intakes[usize::from(index)];
            standing == Standing::Joining && self.recorder.awaits_first_run(index, epoch)
        };
        // Once the ledger has its removal, the search has found what a removed intake's history lacks.
        let is_audited = Vec::from_iter(
            (0..intakes.len() as u8)
                .filter(|&it| is_removed(it) && self.recorder.knows_of_removal(it) || is_unstarted(it)),
        );
        let ask = async |(index, intake): (u8, &PeerStatus)| {
            if is_removed(index) {
                None
            } else {
                self.peers.ask(intake.address, &question, self.patience(index, intake)).await
            }
        };
        let answers = join_all((0..).zip(&intakes).map(ask)).await;
        let mut outcome = MergedResults::merge(query, answers, self.publishers.current().is_restored());
        outcome.doubts.retain(
            |&doubt| !matches!(doubt, Incompleteness::Silent { stream, .. } if is_audited.contains(&stream)),
        );
        Ok(outcome)
    }

    /// Finds a purge's record. A restored network uses the same positions again, so `is_issued` picks the right
    /// network.
    pub(super) async fn find(
        &self,
        publisher: &str,
        id: PurgeId,
        is_issued: impl Fn(&PurgeRecord) -> bool,
    ) -> Result<Option<FoundRecord>, ApiError> {
        let is_issued = &is_issued;
        let ask = |address, patience| async move {
            let mut before = NetworkId::default();
            loop {
                let question =
                    PeerQuestion::Find { publisher: publisher.into(), id: Spot::new(0, id).within(before) };
                let found: Option<FoundRecord> = self.peers.ask(address, &question, patience).await?;
                match found.as_ref().map(|found| (found.record.spot.network, &found.record)) {
                    Some((_, record)) if is_issued(record) => return Some(found),
                    Some((network, _)) if network.is_named() && network != before => before = network,
                    _ => return Some(None),
                }
            }
        };
        self.seek(publisher, id, ask).await
    }

    /// The request, with as many keys as a reply lists.
    pub async fn brief(&self, publisher: &str, id: PurgeId) -> Option<RecordedRequest> {
        let ask = |address, patience| async move {
            let question = PeerQuestion::Brief { publisher: publisher.into(), id: Spot::new(0, id) };
            self.peers.ask::<Option<RecordedRequest>>(address, &question, patience).await
        };
        match self.recorder.recent(publisher, id) {
            None => Box::pin(self.seek(publisher, id, ask)).await.ok()?,
            recent => recent,
        }
    }

    /// Asks the likeliest intakes first, and returns the first record that any gives. `None` only if all answer that
    /// they lack it.
    async fn seek<T, Answer: Future<Output = Option<Option<T>>>>(
        &self,
        publisher: &str,
        id: PurgeId,
        ask: impl Fn(SocketAddr, Duration) -> Answer,
    ) -> Result<Option<T>, ApiError> {
        let _place = self.finds.lease(publisher.into(), 1).ok_or(ApiError::BUSY)?;
        let (peers, intakes) = (&self.peers, self.peers.statuses().await?);
        let keepers = keepers(&peers.roster().await?, id.stream);
        let turn = |index| match keepers.contains(&index) {
            _ if index == id.stream && index == peers.own => 0,
            true => 1,
            false => 2,
        };
        let mut has_heard_all = true;
        for now in 0..3 {
            let asked = (0..)
                .zip(&intakes)
                .filter(|&(index, intake)| turn(index) == now && intake.standing != Standing::Removed);
            let mut answers: FuturesUnordered<_> =
                asked.map(|(index, intake)| ask(intake.address, self.patience(index, intake))).collect();
            while let Some(answer) = answers.next().await {
                has_heard_all &= answer.is_some();
                if let Some(found) = answer.flatten() {
                    return Ok(Some(found));
                }
            }
        }
        has_heard_all.then_some(None).ok_or(ApiError::RecordOutOfReach)
    }

    fn patience(&self, index: u8, intake: &PeerStatus) -> Duration {
        if self.peers.is_up(index, intake) { PATIENCE } else { SHORT_PATIENCE }
    }
}
