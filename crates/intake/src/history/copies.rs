//! Each intake records what it takes, and the next intake in the list keeps a copy. A search asks them all.
//! They copy each other's census in the same way.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::future::{join_all, ready};
use futures_util::stream::FuturesUnordered;
use larkspur_history::{Findings, Found, Lane, Outcome, Query, Recorder, Spot, Wanted};
use larkspur_protocol::{PeerStatus, PurgeId};
use larkspur_runtime::{Machine, Protocol, Report};
use larkspur_service::pool::Pool;
use larkspur_service::{Calls, LivePublishers};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::turns::Turns;
use crate::census::Census;
use crate::failure::Failure;
use crate::id::IdKey;
use crate::machine::IntakeMachine;

const PATIENCE: Duration = Duration::from_secs(3);
/// For an intake that is thought to be down, and for a receipt, which must not wait long for its history.
const SHORT_PATIENCE: Duration = Duration::from_millis(700);
/// After this, a copier asks afresh, since the other intake may have moved.
const COPY_PATIENCE: Duration = Duration::from_secs(2);
const FAILURE_PAUSE: Duration = Duration::from_secs(1);
const CENSUS_INTERVAL: Duration = Duration::from_secs(1);
const MAX_FINDS: usize = 128;

/// In postcard. A later release may add variants, which an earlier one answers with nothing.
#[derive(Serialize, Deserialize)]
enum Question {
    Rows(Wanted),
    Search(Query),
    Find { publisher: String, id: Spot, key_bytes: usize },
    Census,
}

pub struct History {
    pub recorder: Recorder,
    pub turns: Turns,
    pub(super) census: Arc<Census>,
    pub(super) calls: Calls,
    pub(super) protocol: Protocol<IntakeMachine>,
    pub(super) publishers: LivePublishers,
    pub(super) ids: IdKey,
    /// Of the intakes, in order.
    pub(super) cities: Vec<String>,
    own: u8,
    finds: Pool<String>,
}

impl History {
    /// Begins to answer the other intakes, and to copy from them.
    pub fn start(
        (recorder, census): (Recorder, Arc<Census>),
        node: &larkspur_service::Node,
        protocol: Protocol<IntakeMachine>,
        cities: Vec<String>,
        own: u8,
    ) -> Arc<Self> {
        let answerer = Arc::new(Answerer {
            recorder: recorder.clone(),
            census: Arc::clone(&census),
            searching: Mutex::default(),
            finding: Mutex::default(),
        });
        node.calls.answer_with(move |question| {
            let answerer = Arc::clone(&answerer);
            async move { answerer.answer(&question).await.unwrap_or_default() }
        });
        let history = Arc::new(Self {
            recorder,
            census,
            calls: node.calls.clone(),
            protocol,
            publishers: node.publishers.clone(),
            ids: IdKey::derive(&node.fingerprint_key),
            cities,
            own,
            turns: Turns::default(),
            finds: Pool::new(MAX_FINDS),
        });
        let previous = history.after(own, history.cities.len() - 1);
        // The second brings back what this intake's own disk has lost.
        for (stream, holder) in [(previous, previous), (own, history.after(own, 1))] {
            for lane in [Lane::Quiet, Lane::Bulk].into_iter().filter(|_| holder != own) {
                let copying = Arc::clone(&history).copy(stream, lane, holder);
                tokio::spawn(history.protocol.stopped().run_until_cancelled_owned(copying));
            }
        }
        tokio::spawn(
            history.protocol.stopped().run_until_cancelled_owned(Arc::clone(&history).keep_census()),
        );
        history
    }

    /// Counts the servers, takes one other intake's counts in turn, and saves them.
    async fn keep_census(self: Arc<Self>) {
        for turn in 1.. {
            let report = self.protocol.call(|machine, now| machine.report(now)).await;
            if let Some(Report::Intake(status)) = report {
                let peer = &status.intakes[usize::from(self.after(self.own, turn))];
                let counts = self.ask(peer.address, &Question::Census, SHORT_PATIENCE).await;
                counts.into_iter().for_each(|counts| self.census.merge(counts));
            }
            // A full disk is reported by the log, and the next turn tries again.
            _ = self.save_census().await;
            sleep(CENSUS_INTERVAL).await;
        }
    }

    pub(super) async fn save_census(&self) -> Result<()> {
        let census = Arc::clone(&self.census);
        spawn_blocking(move || census.save()).await?
    }

    fn after(&self, intake: u8, steps: usize) -> u8 {
        ((usize::from(intake) + steps) % self.cities.len()) as u8
    }

    async fn copy(self: Arc<Self>, stream: u8, lane: Lane, holder: u8) {
        let step = async || {
            let question = Question::Rows(self.recorder.wanted(stream, lane).await?);
            let address = self.intakes().await?[usize::from(holder)].address;
            match self.calls.call(address, postcard::to_stdvec(&question)?, COPY_PATIENCE).await {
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

    async fn intakes(&self) -> Result<Vec<PeerStatus>, Failure> {
        self.protocol.call(|machine, now| machine.core().status(now).intakes).await.ok_or(Failure::BUSY)
    }

    async fn ask<T: DeserializeOwned>(
        &self,
        to: SocketAddr,
        question: &Question,
        patience: Duration,
    ) -> Option<T> {
        postcard::from_bytes(&self.calls.call(to, postcard::to_stdvec(question).ok()?, patience).await?).ok()
    }

    fn is_up(&self, index: u8, intake: &PeerStatus) -> bool {
        index == self.own || intake.is_heard()
    }

    pub(super) async fn search(&self, query: &Query) -> Result<Outcome, Failure> {
        let (intakes, question) = (self.intakes().await?, Question::Search(query.clone()));
        let answers = (0..).zip(&intakes).map(|(index, intake)| {
            let patience = if self.is_up(index, intake) { PATIENCE } else { SHORT_PATIENCE };
            self.ask::<Findings>(intake.address, &question, patience)
        });
        Ok(Outcome::merge(query, join_all(answers).await))
    }

    /// From whichever of the two intakes that should have it answers first. `None` if too many are being sought.
    pub async fn find(&self, publisher: &str, id: PurgeId, key_bytes: usize) -> Option<Found> {
        let _place = self.finds.lease(publisher.into(), 1)?;
        let intakes = self.intakes().await.ok()?;
        let question = Question::Find { publisher: publisher.into(), id: Spot::new(0, id), key_bytes };
        let holders = if id.stream == self.own { vec![id.stream] } else { Vec::new() };
        for holders in [holders, vec![id.stream, self.after(id.stream, 1)]] {
            let holders = holders.into_iter().filter_map(|index| {
                intakes.get(usize::from(index)).filter(|intake| self.is_up(index, intake))
            });
            let answers: FuturesUnordered<_> = holders
                .map(|intake| self.ask::<Option<Found>>(intake.address, &question, SHORT_PATIENCE))
                .collect();
            if let Some(found) = answers.filter_map(|answer| ready(answer.flatten())).next().await {
                return Some(found);
            }
        }
        None
    }
}

/// Searches take one core at most, and receipts another, so that purges keep the rest.
struct Answerer {
    recorder: Recorder,
    census: Arc<Census>,
    searching: Mutex<()>,
    finding: Mutex<()>,
}

impl Answerer {
    async fn answer(&self, question: &[u8]) -> Result<Vec<u8>> {
        Ok(match postcard::from_bytes(question)? {
            Question::Rows(wanted) => postcard::to_stdvec(&self.recorder.rows_for(wanted).await?)?,
            Question::Census => postcard::to_stdvec(&self.census.counts())?,
            Question::Search(query) => {
                let _turn = self.searching.lock().await;
                postcard::to_stdvec(&self.recorder.search(query).await?)?
            }
            Question::Find { publisher, id, key_bytes } => {
                let _turn = self.finding.lock().await;
                postcard::to_stdvec(&self.recorder.find(publisher, id.id(), key_bytes).await?)?
            }
        })
    }
}
