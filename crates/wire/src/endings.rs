//! How an intake copies what another knows to have ended, and no log can show any longer.

use std::time::Duration;

use larkspur_base::Voters;
use larkspur_credentials::ServerId;
use larkspur_frame::trailer::Tip;
use larkspur_types::position::Positions;
use larkspur_types::span::Span;
use serde::{Deserialize, Serialize};

use crate::exchange::Nonce;

/// Of each list in [`StreamEndings`], so that they fit a datagram.
pub const MAX_STREAM_ENDINGS: usize = 16;
/// Of holds or retirements.
pub const ENDINGS_IN_A_MESSAGE: usize = 32;

/// What has ended in one stream. Each part states a fact, so those of two intakes can be joined, and any can be dropped.
/// It is stored too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamEndings {
    /// The stream's last frame. An intake can vouch for a quiet stream only by this.
    pub last: Option<Tip>,
    /// The last frame that each of some intakes had synced when it fell silent, beside a hash of its address.
    pub last_shared: Vec<(u32, Tip)>,
    /// Every repeat that was asked for in these spans, on the branch with that name, is saved.
    pub repeated: Vec<(u64, Span)>,
}

/// As much as one answer holds. Servers come in the order of their IDs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum EndingsPart {
    Stream(u8),
    Holds { from: ServerId },
    Retirements { from: ServerId },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Endings {
    Stream {
        endings: StreamEndings,
        /// The name of the sender's branches. On those, each of the repeats lies within `bound`.
        branches: u32,
        bound: Positions,
    },
    /// The last word of each unguarded cache's hold on receipts. A server's oldest comes first.
    Holds(Vec<(ServerId, Nonce)>),
    /// Each server with how long ago it was retired.
    Retirements(Vec<(ServerId, Duration)>),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct EndingsAnswer {
    pub voters: Voters,
    pub endings: Endings,
    /// What did not fit.
    pub rest: Option<EndingsPart>,
}

/// An ask, or the same with its answer.
#[derive(Debug, Serialize, Deserialize)]
pub struct EndingsMessage {
    /// The intake that is asked.
    pub index: u8,
    pub asked: Nonce,
    pub part: EndingsPart,
    pub answer: Option<EndingsAnswer>,
}
