//! What intakes ask each other outside the protocol, and how.

use std::net::SocketAddr;
use std::time::Duration;

use larkspur_history::{Query, Spot, Wanted};
use larkspur_protocol::{PeerStatus, Roster};
use larkspur_runtime::Protocol;
use larkspur_service::Questions;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::failure::ApiError;
use crate::machine::IntakeMachine;

/// For an intake that is thought to be down.
pub const SHORT_PATIENCE: Duration = Duration::from_millis(700);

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
    Holdings,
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
        self.protocol.call(|machine, now| machine.core().status(now).intakes).await.ok_or(ApiError::BUSY)
    }

    /// Where an intake is now.
    pub async fn address(&self, intake: u8) -> Result<SocketAddr, ApiError> {
        Ok(self.statuses().await?[usize::from(intake)].address)
    }

    pub fn is_up(&self, index: u8, intake: &PeerStatus) -> bool {
        index == self.own || intake.is_heard()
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
