//! How a node asks an intake for the packet key. It may have none that is accepted, so its own key is the only proof.

use std::net::{IpAddr, SocketAddr};

use larkspur_credentials::{Cipher, HeldKeys, Mac, MacKey, ServerId};
use larkspur_protocol::{NetworkId, SignedRoster};
use larkspur_runtime::REKEYING_MARK;
use serde::{Deserialize, Serialize};

use super::schedule::Notice;

const ASK: &str = "ask for the packet key";
pub const GOODBYE: &str = "goodbye of a revoked edge";
pub const WHERE_AM_I: &str = "ask for an edge's own address";
pub const SEEN_AT: &str = "an edge's own address";
const GRANT: &str = "grant of the packet key";

#[derive(Serialize, Deserialize)]
pub enum RekeyMessage {
    Ask(KeyRequest, Mac),
    /// A [`KeyGrant`] or an offer of new keys, encrypted for the one who asked.
    Grant(Vec<u8>),
    /// A grant on its way back, which has the nodes of `trail` still to pass, the next one last. This and
    /// [`Self::PassOn`] travel under the packet key, so that no stranger can aim one.
    PassBack {
        to: SocketAddr,
        grant: Vec<u8>,
        trail: Vec<SocketAddr>,
    },
    /// An ask on its way to an intake, and the nodes that it has passed.
    PassOn {
        ask: KeyRequest,
        mac: Mac,
        trail: Vec<SocketAddr>,
    },
    /// For an intake that has lost its disk and knows only its index. It can work out no packet key until it has
    /// found the others. Also for an edge whose intakes have been restored elsewhere. The signature is all the
    /// proof that this needs.
    Roster(NetworkId, Box<SignedRoster>),
    /// This process of a revoked edge has given up its leases. No intake hears it by any other way.
    Goodbye((ServerId, u64), Mac),
    /// With a nonce. The answer goes to where this came from, and is no longer.
    WhereAmI(ServerId, u64, Mac),
    SeenAt(IpAddr, Mac),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct KeyRequest {
    /// An intake has none.
    pub edge: Option<ServerId>,
    pub nonce: u64,
    pub from: SocketAddr,
    /// The first node to pass the ask on, in case no intake can be reached directly.
    pub via: Option<SocketAddr>,
    pub bid: Option<Bid>,
}

/// What an edge says in order to trade its keys.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Bid {
    pub held: HeldKeys,
    /// The public half of its X25519 key.
    pub exchange: [u8; 32],
}

#[derive(Serialize, Deserialize)]
pub struct KeyGrant {
    pub nonce: u64,
    /// Of the table that the keys follow from.
    pub version: u64,
    /// Whether the intake is in touch with a majority.
    pub is_current: bool,
    /// Empty for an edge that is revoked.
    pub notices: Vec<Notice>,
}

impl RekeyMessage {
    pub fn ask(ask: KeyRequest, key: &MacKey) -> Self {
        Self::Ask(ask, key.mac(ASK, &ask))
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![REKEYING_MARK]).expect("a Vec takes any write")
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes.get(1..)?).ok()
    }
}

impl KeyRequest {
    pub fn is_proven(&self, mac: &Mac, key: &MacKey) -> bool {
        key.verify(ASK, self, mac)
    }
}

impl KeyGrant {
    pub fn seal(&self, key: &MacKey) -> Vec<u8> {
        Cipher::new(key).seal(GRANT, &postcard::to_stdvec(self).expect("a Vec takes any write"))
    }

    pub fn open(sealed: &[u8], key: &MacKey) -> Option<Self> {
        postcard::from_bytes(&Cipher::new(key).open(GRANT, sealed)?).ok()
    }
}
