//! Eras: how the network starts afresh when its intakes cannot show that they hold every purge.
//!
//! A purge only removes copies, so an empty cache stands in for any that was lost. Each era has epochs of its own,
//! above those of lower eras, and every edge empties its cache once the era has opened.
//!
//! Old disks can forget an era and use its number again. So an era also has a random name, every message carries
//! both, and a node that meets two names for one number leaves that number for good.

use serde::{Deserialize, Serialize};

use crate::network_id::{InNetwork, NetworkId};
use crate::position::Position;

/// Far more than an intake's restarts, and than a damaged log passes over, so that an era seldom runs out.
const EPOCHS_IN_AN_ERA: u32 = 1 << 14;
/// No epoch is claimed in it, since positions have no room for the next.
const LAST_NUMBER: u32 = (1 << 24) / EPOCHS_IN_AN_ERA - 1;

/// A number and a name, within one network. Whatever names an era therefore names its network too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "InNetwork", into = "InNetwork")]
pub struct Era {
    pub(crate) network: NetworkId,
    /// The number above the name. Zero in a network's first era.
    pub(crate) word: u64,
}

impl Era {
    /// The name is zero if no intake drew it.
    pub fn new(number: u32, name: u32) -> Self {
        let word = u64::from(number.min(LAST_NUMBER)) << 32 | u64::from(name);
        Self { network: NetworkId::default(), word }
    }

    pub fn within(self, network: NetworkId) -> Self {
        Self { network, ..self }
    }

    pub fn network(self) -> NetworkId {
        self.network
    }

    /// The unnamed era that has this epoch.
    pub fn of_epoch(epoch: u32) -> Self {
        Self::new(epoch / EPOCHS_IN_AN_ERA, 0)
    }

    pub fn number(self) -> u32 {
        ((self.word >> 32) as u32).min(LAST_NUMBER)
    }

    pub fn is_drawn(self) -> bool {
        self.word as u32 != 0
    }

    pub fn is_last(self) -> bool {
        self.number() == LAST_NUMBER
    }

    /// The era of a node that has met both. It stays in its own network.
    pub fn merge(self, other: Self) -> Self {
        let merged = match self.number().cmp(&other.number()) {
            std::cmp::Ordering::Less => other,
            std::cmp::Ordering::Equal if self.word != other.word => Self::new(self.number() + 1, 0),
            _ => self,
        };
        merged.within(self.network)
    }

    /// Whether a node in this era takes a message from that one.
    pub fn admits(self, other: Self) -> bool {
        self.network == other.network && self.merge(other) == self
    }

    /// Its epochs are the ones above this. The name shifts them, so that purges' IDs seldom repeat with a number.
    pub fn floor_epoch(self) -> u32 {
        self.number() * EPOCHS_IN_AN_ERA + self.word as u32 % (EPOCHS_IN_AN_ERA / 2)
    }

    /// Its frames are the ones above this, in every stream.
    pub fn floor(self) -> Position {
        if self.number() == 0 { Position(0) } else { Position::new(self.floor_epoch() + 1, 0).previous() }
    }
}

impl From<InNetwork> for Era {
    fn from(InNetwork(network, word): InNetwork) -> Self {
        Self { network, word }
    }
}

impl From<Era> for InNetwork {
    fn from(era: Era) -> Self {
        Self(era.network, era.word)
    }
}
