//! What can be wrong on a server although the protocol does its part. Each server tells every intake its own.

use serde::{Deserialize, Serialize};

/// A bit beside those of the symptoms: over one in twenty of the latest purges took more than 300 ms to be applied.
pub const PURGES_LATE: u16 = 1 << 6;

/// Each value is its bit on the wire, where one that a release does not know is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Symptom {
    /// Nothing listens where Varnish or nginx did, or it is frozen.
    CacheDown = 1,
    /// The cache serves some readers without asking the gate, or may.
    CacheUnguarded = 2,
    /// Confirmations have lately come too seldom for some publisher's own bound.
    BoundMissed = 4,
    /// Copies have lately been fetched again because the gate had no room for the purges since.
    GateShort = 8,
    /// No cache has opened the gate yet.
    CacheUnseen = 16,
    /// The agent cannot yet tell a cache that is stopping or starting from an unguarded one. Its asks claim no purges.
    CacheSuspect = 32,
    /// The cache enforces no purges for some hosts or all, or is about to stop.
    Observing = 128,
    /// It is telling the intakes that, and has yet to stop.
    ObservingSoon = 256,
}

impl Symptom {
    pub const ALL: [Self; 8] = [
        Self::CacheDown,
        Self::CacheUnguarded,
        Self::CacheUnseen,
        Self::CacheSuspect,
        Self::BoundMissed,
        Self::GateShort,
        Self::ObservingSoon,
        Self::Observing,
    ];

    /// Whether the server should be sent no readers.
    pub fn stops_service(self) -> bool {
        !matches!(self, Self::BoundMissed | Self::GateShort | Self::Observing | Self::ObservingSoon)
    }

    pub fn is_in(self, health: u16) -> bool {
        health & self as u16 != 0
    }

    pub fn all_in(health: u16) -> impl Iterator<Item = Self> {
        Self::ALL.into_iter().filter(move |symptom| symptom.is_in(health))
    }

    /// As in `/status`, `/readyz` and the metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::CacheDown => "cache_down",
            Self::CacheUnguarded => "cache_unguarded",
            Self::CacheUnseen => "cache_unseen",
            Self::CacheSuspect => "cache_suspect",
            Self::BoundMissed => "bound_missed",
            Self::GateShort => "gate_short",
            Self::Observing => "observing",
            Self::ObservingSoon => "observing_soon",
        }
    }

    pub fn meaning(self) -> &'static str {
        match self {
            Self::CacheDown => "the cache is down or frozen, or its log says that it cannot open the gate",
            Self::CacheUnguarded => "the cache does not consult the gate, so purges do not reach it",
            Self::CacheUnseen => {
                "no cache with the module has opened the gate yet (if one runs, its /readyz says whether it lacks permission)"
            }
            Self::CacheSuspect => "the cache is stopping or starting, or has lost its module",
            Self::BoundMissed => {
                "a publisher's own bound was missed in the last 15 s, and its reads went to the origin meanwhile"
            }
            Self::GateShort => "the gate is short of memory, so old copies are fetched again",
            Self::Observing => {
                "the cache only observes some hosts or all, so purges do not reach their readers"
            }
            Self::ObservingSoon => {
                "the cache goes on enforcing until the intakes have heard that it is to observe"
            }
        }
    }
}
