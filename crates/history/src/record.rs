//! One acknowledged request. These types are the format on disk, in postcard: only new variants may be added.

use std::net::IpAddr;
use std::time::SystemTime;

use larkspur_protocol::{InNetwork, NetworkId, Position, PurgeId};
use serde::{Deserialize, Serialize};

use crate::keys::KeyList;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub spot: Spot,
    pub request: Request,
}

/// Orders the whole history: when a request was saved, by its intake's wall clock, and then its ID.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "WrittenSpot", into = "WrittenSpot")]
pub struct Spot {
    pub at_ms: u64,
    /// A history can outlive its network, and the next one uses the same positions.
    pub network: NetworkId,
    stream: u8,
    position: u64,
    frames: u8,
    index: u8,
}

type WrittenSpot = (InNetwork, u8, u64, u8, u8);

impl From<WrittenSpot> for Spot {
    fn from((InNetwork(network, at_ms), stream, position, frames, index): WrittenSpot) -> Self {
        Self { at_ms, network, stream, position, frames, index }
    }
}

impl From<Spot> for WrittenSpot {
    fn from(Spot { at_ms, network, stream, position, frames, index }: Spot) -> Self {
        (InNetwork(network, at_ms), stream, position, frames, index)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    pub publisher: String,
    /// The token's public ID. A sender in `purge_from` has none.
    pub token: Option<[u8; 6]>,
    pub from: IpAddr,
    pub api: Api,
    pub soft: bool,
    pub keys: KeyList,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Api {
    Larkspur,
    Fastly,
    Cloudflare,
    /// `PURGE`, `BAN` and their kin.
    Varnish,
}

impl Spot {
    pub fn new(at_ms: u64, PurgeId { stream, position, frames, index }: PurgeId) -> Self {
        Self { at_ms, network: NetworkId::default(), stream, position: position.0, frames, index }
    }

    pub fn within(self, network: NetworkId) -> Self {
        Self { network, ..self }
    }

    /// Before every request of that millisecond.
    pub(crate) fn first_at(at_ms: u64) -> Self {
        Self { at_ms, ..Self::default() }
    }

    pub fn id(&self) -> PurgeId {
        let Self { stream, position, frames, index, .. } = *self;
        PurgeId { stream, position: Position(position), frames, index }
    }
}

/// Milliseconds since 1970.
pub fn wall_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
