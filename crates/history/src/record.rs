//! One acknowledged request. These types are the format on disk, in postcard: only new variants may be added.

use std::net::IpAddr;
use std::time::SystemTime;

use larkspur_protocol::{Position, PurgeId};
use serde::{Deserialize, Serialize};

use crate::keys::KeyList;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub spot: Spot,
    pub request: Request,
}

/// Orders the whole history: when a request was saved, by its intake's wall clock, and then its ID.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Spot {
    pub at_ms: u64,
    stream: u8,
    position: u64,
    frames: u8,
    index: u8,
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
        Self { at_ms, stream, position: position.0, frames, index }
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
