//! One request that may take effect. These types are the format on disk, in postcard: only new variants may be added.

use std::net::IpAddr;
use std::time::SystemTime;

use larkspur_protocol::{InNetwork, NetworkId, Position, PurgeId};
use serde::{Deserialize, Serialize};

use crate::keys::KeyList;
use crate::row::Items;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PurgeRecord {
    pub spot: Spot,
    pub request: RecordedRequest,
}

/// Orders the whole history: when a request got its ID, by its intake's wall clock, and then its ID.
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
    branch: u64,
}

/// The branch lies above the position, in one varint. So a record from before there were branches reads the same.
type WrittenSpot = (InNetwork, u8, u128, u8, u8);

impl From<WrittenSpot> for Spot {
    fn from((InNetwork(network, at_ms), stream, place, frames, index): WrittenSpot) -> Self {
        Self {
            at_ms,
            network,
            stream,
            position: place as u64,
            frames,
            index,
            branch: (place >> u64::BITS) as u64,
        }
    }
}

impl From<Spot> for WrittenSpot {
    fn from(Spot { at_ms, network, stream, position, frames, index, branch }: Spot) -> Self {
        (
            InNetwork(network, at_ms),
            stream,
            u128::from(branch) << u64::BITS | u128::from(position),
            frames,
            index,
        )
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecordedRequest {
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
    #[serde(rename = "cloudfront")]
    CloudFront,
}

impl PurgeRecord {
    /// Those in a row's data, or a batch's, up to any damage.
    pub fn all_in(data: &[u8]) -> impl Iterator<Item = Self> + use<> {
        Items::of(data).into_iter().flatten().flatten()
    }

    /// About what it takes in a collection.
    pub fn memory_bytes(&self) -> usize {
        2 * size_of::<Self>() + self.request.keys.bytes()
    }

    /// A witness's record of a request cannot say that its intake went on to refuse it.
    pub(crate) fn supersedes(&self, other: &Self) -> bool {
        self.spot == other.spot
            && !self.request.keys.is_acknowledged()
            && other.request.keys.is_acknowledged()
    }
}

impl Spot {
    pub fn new(at_ms: u64, PurgeId { stream, position, frames, index, branch }: PurgeId) -> Self {
        Self { at_ms, network: NetworkId::default(), stream, position: position.0, frames, index, branch }
    }

    pub fn within(self, network: NetworkId) -> Self {
        Self { network, ..self }
    }

    /// Before every request of that millisecond.
    pub(crate) fn first_at(at_ms: u64) -> Self {
        Self { at_ms, ..Self::default() }
    }

    pub fn id(&self) -> PurgeId {
        let Self { stream, position, frames, index, branch, .. } = *self;
        PurgeId { stream, position: Position(position), frames, index, branch }
    }
}

/// Milliseconds since 1970.
pub fn wall_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
