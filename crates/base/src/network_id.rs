//! The identity of a network. Intakes whose logs are all blank draw a new one, since they will use again the
//! positions and versions that an earlier network used. Those mean nothing under another identity.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const LINE_BITS: u32 = 22;

/// When the network was born, in milliseconds since 1970, and then its random *line*. Later networks compare higher.
/// The default stands for every network that release 0.3.0 or an earlier one began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NetworkId(#[serde(with = "postcard::fixint::le")] pub u64);

impl NetworkId {
    /// Makes an identity that is later than `earlier`, whatever the clock says. It takes the low bits of `line`.
    pub fn born(wall_ms: u64, earlier: Self, line: u64) -> Self {
        let born_ms = wall_ms.max((earlier.0 >> LINE_BITS) + 1).min(u64::MAX >> LINE_BITS);
        Self(born_ms << LINE_BITS | Self(line).line())
    }

    /// The random part of the identity. A network that begins on blank logs but keeps an earlier network's table of
    /// publishers keeps its line too, so versions of the table can be compared within a line.
    pub fn line(self) -> u64 {
        self.0 & ((1 << LINE_BITS) - 1)
    }

    /// False for a node that has yet to join a network, and in a network that release 0.3.0 or earlier began.
    pub fn is_named(self) -> bool {
        self != Self::default()
    }
}

impl fmt::Display for NetworkId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// How a file stores its network with a number. In postcard it is a marker, the network and then the number, or the
/// number alone if the network has no identity, as in the logs of release 0.3.0.
#[derive(Clone, Copy)]
pub struct InNetwork(pub NetworkId, pub u64);

/// Release 0.3.0 never wrote this number.
const NETWORK_FOLLOWS: u64 = 1;

impl Serialize for InNetwork {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match *self {
            Self(network, number) if network.is_named() || number == NETWORK_FOLLOWS => {
                (NETWORK_FOLLOWS, network, number).serialize(serializer)
            }
            Self(_, number) => (number,).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for InNetwork {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, InNetworkVisitor)
    }
}

struct InNetworkVisitor;

impl<'de> Visitor<'de> for InNetworkVisitor {
    type Value = InNetwork;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a number, perhaps after its network")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<InNetwork, A::Error> {
        let short = || A::Error::custom("it is cut short");
        let first = fields.next_element()?.ok_or_else(short)?;
        if first != NETWORK_FOLLOWS {
            return Ok(InNetwork(NetworkId::default(), first));
        }
        let network = fields.next_element()?.ok_or_else(short)?;
        Ok(InNetwork(network, fields.next_element()?.ok_or_else(short)?))
    }
}
