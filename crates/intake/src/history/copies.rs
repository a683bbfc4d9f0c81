//! Each intake records what it takes, and the next voter in the list keeps a copy. A search asks them all.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{join_all, ready};
use futures_util::stream::FuturesUnordered;
use larkspur_history::{Doubt, Found, Lane, Outcome, Query, Recorder, Request, Spot};
use larkspur_protocol::{PeerStatus, PurgeId, Roster, Standing};
use larkspur_service::pool::Pool;
use larkspur_service::{LivePublishers, Node};
use parking_lot::RwLock;
use serde::de::DeserializeOwned;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::turns::Turns;
use crate::failure::Failure;
use crate::id::IdKey;
use crate::peers::{Peers, Question, SHORT_PATIENCE};

const PATIENCE: Duration = Duration::from_secs(3);
/// After this, a copier asks afresh, since the other intake may have moved.
const COPY_PATIENCE: Duration = Duration::from_secs(2);
const FAILURE_PAUSE: Duration = Duration::from_secs(1);
const MAX_FINDS: usize = 128;

pub struct History {
    pub recorder: Recorder,
    pub turns: Turns,
    pub(super) peers: Peers,
    pub(super) publishers: LivePublishers,
    pub(super) ids: IdKey,
    /// Of the intakes, by index.
    pub(super) cities: RwLock<Vec<String>>,
    finds: Pool<String>,
}

fn cities(roster: &Roster) -> Vec<String> {
    roster.members.iter().map(|member| member.city.clone()).collect()
}

/// The stream's own intake and the next voter, or the next two once it is leaving. The list is a ring.
fn keepers(roster: &Roster, stream: u8) -> Vec<u8> {
    let ring =
        roster.with_indexes().map(|(index, _)| index).cycle().skip(stream.into()).take(roster.members.len());
    let is_joining = |index: u8| roster.members[usize::from(index)].standing == Standing::Joining;
    ring.filter(|&index| roster.voters().contains(index) || index == stream && is_joining(index))
        .take(2)
        .collect()
}

fn leavers(roster: &Roster) -> impl Iterator<Item = u8> {
    roster.with_indexes().filter(|(_, member)| member.standing == Standing::Leaving).map(|(index, _)| index)
}

impl History {
    /// Begins to copy from the other intakes.
    pub fn start(recorder: Recorder, node: &Node, peers: &Peers) -> Arc<Self> {
        let history = Arc::new(Self {
            recorder,
            peers: peers.clone(),
            publishers: node.publishers.clone(),
            ids: IdKey::derive(&node.fingerprint_key),
            cities: RwLock::new(cities(&node.protocol.roster)),
            turns: Turns::default(),
            finds: Pool::new(MAX_FINDS),
        });
        tokio::spawn(
            peers.protocol.stopped().run_until_cancelled_owned(Arc::clone(&history).follow_roster()),
        );
        history
    }

    /// A stream's two keepers copy it from each other, which also brings back what a disk has lost. They copy
    /// it from any intake that is leaving too, since that may hold the only copy.
    async fn follow_roster(self: Arc<Self>) {
        let (mut followed, mut copiers) = (None, JoinSet::new());
        loop {
            if let Ok(roster) = self.peers.roster().await
                && followed.replace(roster.clone()).as_ref() != Some(&roster)
            {
                *self.cities.write() = cities(&roster);
                copiers.shutdown().await;
                for (stream, _) in roster.with_indexes() {
                    let keepers = keepers(&roster, stream);
                    if !keepers.contains(&self.peers.own) {
                        continue;
                    }
                    for other in
                        keepers.into_iter().chain(leavers(&roster)).filter(|&it| it != self.peers.own)
                    {
                        for lane in [Lane::Quiet, Lane::Bulk] {
                            copiers.spawn(Arc::clone(&self).copy(stream, lane, other));
                        }
                    }
                }
            }
            sleep(FAILURE_PAUSE).await;
        }
    }

    async fn copy(self: Arc<Self>, stream: u8, lane: Lane, holder: u8) {
        let step = async || {
            let question = Question::Rows(self.recorder.wanted(stream, lane).await?);
            let address = self.peers.address(holder).await?;
            match self
                .peers
                .questions
                .ask_intake(address, &postcard::to_stdvec(&question)?, COPY_PATIENCE)
                .await
            {
                Some(answer) => self.recorder.keep(postcard::from_bytes(&answer)?).await,
                None => Ok(()),
            }
        };
        loop {
            if step().await.is_err() {
                sleep(FAILURE_PAUSE).await;
            }
        }
    }

    pub(super) async fn search(&self, query: &Query) -> Result<Outcome, Failure> {
        let (intakes, question) = (self.peers.statuses().await?, Question::Search(query.clone()));
        let is_removed = |index: u8| intakes[usize::from(index)].standing == Standing::Removed;
        let ask = async |(index, intake): (u8, &PeerStatus)| {
            let patience = if self.peers.is_up(index, intake) { PATIENCE } else { SHORT_PATIENCE };
            if is_removed(index) { None } else { self.peers.ask(intake.address, &question, patience).await }
        };
        let mut outcome = Outcome::merge(query, join_all((0..).zip(&intakes).map(ask)).await);
        outcome.doubts.retain(|&doubt| !matches!(doubt, Doubt::Silent { stream, .. } if is_removed(stream)));
        Ok(outcome)
    }

    pub(super) async fn find(&self, publisher: &str, id: PurgeId) -> Option<Found> {
        self.seek(publisher, id, Question::Find { publisher: publisher.into(), id: Spot::new(0, id) }).await
    }

    /// The request, with as many keys as a reply lists.
    pub async fn brief(&self, publisher: &str, id: PurgeId) -> Option<Request> {
        let question = || Question::Brief { publisher: publisher.into(), id: Spot::new(0, id) };
        match self.recorder.recent(publisher, id) {
            None => Box::pin(self.seek(publisher, id, question())).await,
            recent => recent,
        }
    }

    /// From whichever of the two intakes that should have it answers first. `None` if too many are being sought.
    async fn seek<T: DeserializeOwned>(&self, publisher: &str, id: PurgeId, question: Question) -> Option<T> {
        let _place = self.finds.lease(publisher.into(), 1)?;
        let (peers, intakes) = (&self.peers, self.peers.statuses().await.ok()?);
        let holders = if id.stream == peers.own { vec![id.stream] } else { Vec::new() };
        for holders in [holders, keepers(&peers.roster().await.ok()?, id.stream)] {
            let holders = holders.into_iter().filter_map(|index| {
                intakes.get(usize::from(index)).filter(|intake| peers.is_up(index, intake))
            });
            let answers: FuturesUnordered<_> = holders
                .map(|intake| peers.ask::<Option<T>>(intake.address, &question, SHORT_PATIENCE))
                .collect();
            if let Some(found) = answers.filter_map(|answer| ready(answer.flatten())).next().await {
                return Some(found);
            }
        }
        None
    }
}
