//! What intakes ask each other outside the protocol, and how.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::join_all;
use larkspur_history::{Query, Spot, Wanted};
use larkspur_protocol::{NetworkId, PeerStatus, Roster, Span};
use larkspur_runtime::Protocol;
use larkspur_service::Questions;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::failure::ApiError;
use crate::machine::IntakeMachine;

/// For an intake that is thought to be down.
pub const SHORT_PATIENCE: Duration = Duration::from_millis(700);
/// For a list of thousands of servers from far away.
const LIST_PATIENCE: Duration = Duration::from_secs(3);

/// In postcard. A later release may add variants, which an earlier one answers with nothing.
#[derive(Serialize, Deserialize)]
pub enum PeerQuestion {
    Rows(Wanted),
    Search(Query),
    /// One purge, with all its keys. If `id` names a network, it asks for one of an earlier network.
    Find {
        publisher: String,
        id: Spot,
    },
    /// One purge, as a receipt shows it.
    Brief {
        publisher: String,
        id: Spot,
    },
    HasDiskFailed,
    SilentServers,
    AppliedSet,
    /// Has the intake add the silent servers of the one at this index to its list.
    RecallServers(u8),
    /// For a feed.
    Records {
        network: NetworkId,
        stream: u8,
        span: Span,
    },
}

#[derive(Clone)]
pub struct OtherIntakes {
    pub questions: Questions,
    pub protocol: Protocol<IntakeMachine>,
    /// This intake's index.
    pub own: u8,
}

impl OtherIntakes {
    pub async fn roster(&self) -> Result<Roster, ApiError> {
        self.protocol.call(|machine, _| machine.core().roster().clone()).await.ok_or(ApiError::BUSY)
    }

    pub async fn statuses(&self) -> Result<Vec<PeerStatus>, ApiError> {
        self.protocol
            .call(|machine, now| machine.core().brief_status(now).intakes)
            .await
            .ok_or(ApiError::BUSY)
    }

    /// Where an intake is now.
    pub async fn address(&self, intake: u8) -> Result<SocketAddr, ApiError> {
        Ok(self.statuses().await?[usize::from(intake)].address)
    }

    pub fn is_up(&self, index: u8, intake: &PeerStatus) -> bool {
        index == self.own || intake.is_heard()
    }

    /// Adds another intake's silent servers to this one's list. Returns whether that one has answered.
    pub async fn recall_servers(&self, from: SocketAddr) -> bool {
        let Some(Some(servers)) = self.ask(from, &PeerQuestion::SilentServers, LIST_PATIENCE).await else {
            return false;
        };
        self.protocol.call(|machine, now| machine.recall_servers(now, servers)).await.is_some()
    }

    async fn others_up(&self) -> Result<Vec<SocketAddr>, ApiError> {
        let intakes = (0..).zip(self.statuses().await?);
        Ok(intakes.filter(|(index, it)| *index != self.own && it.is_up()).map(|(_, it)| it.address).collect())
    }

    /// Does that for every intake that is in touch. Returns whether all have answered.
    pub async fn gather_servers(&self) -> Result<bool, ApiError> {
        let answers = self.others_up().await?.into_iter().map(|from| self.recall_servers(from));
        Ok(!join_all(answers).await.contains(&false))
    }

    /// Has every intake that is in touch list each server that any of them does. Returns whether all have answered.
    pub async fn pool_servers(&self) -> Result<bool, ApiError> {
        let question = PeerQuestion::RecallServers(self.own);
        let spread = self.others_up().await?.into_iter().map(|to| self.ask(to, &question, 2 * LIST_PATIENCE));
        Ok(self.gather_servers().await? && join_all(spread).await.iter().all(|&answer| answer == Some(true)))
    }

    pub async fn ask<T: DeserializeOwned>(
        &self,
        to: SocketAddr,
        question: &PeerQuestion,
        patience: Duration,
    ) -> Option<T> {
        postcard::from_bytes(
            &self.questions.ask_intake(to, &postcard::to_stdvec(question).ok()?, patience).await?,
        )
        .ok()
    }
}
