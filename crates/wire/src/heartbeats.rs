//! What an intake tells the others of the servers that ask it. It has checked their asks, so they need not.

use std::time::Duration;

use larkspur_base::{MAX_CITY_NAME_BYTES, NetworkId};
use larkspur_credentials::ServerId;
use larkspur_types::Time;
use larkspur_types::position::Progress;
use serde::{Deserialize, Serialize};

use crate::exchange::Nonce;
use crate::lease::{About, LeaseAsk, in_datagrams};
use crate::short_lease::Alias;

/// One ask that said who its server is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    #[serde(rename = "edge")]
    pub server: ServerId,
    pub nonce: Nonce,
    pub dated: Time,
    /// The network in which `progress` is counted.
    pub network: NetworkId,
    pub progress: Progress,
    pub about: About,
}

impl Heartbeat {
    pub fn of(ask: &LeaseAsk) -> Option<Self> {
        let about = About::clone(ask.about.as_ref()?);
        Some(Self {
            server: ask.server,
            nonce: ask.nonce,
            dated: ask.dated,
            network: ask.network,
            progress: ask.progress.clone(),
            about,
        })
    }
}

/// An ask that did not say who its server is. It shows that the server is still there, and lets an intake to which the
/// server turns date its first grant.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BareHeartbeat {
    pub alias: Alias,
    /// Half of the server's ID. Someone with another server's stolen key can choose an alias, but not this.
    #[serde(with = "postcard::fixint::le")]
    server: u32,
    /// Rounded down.
    sent_ms: u64,
}

impl BareHeartbeat {
    pub fn new(server: ServerId, nonce: Nonce) -> Self {
        Self {
            alias: Alias::of(nonce.incarnation),
            server: server.0 as u32,
            sent_ms: (nonce.sent - Time::ZERO).as_millis() as u64,
        }
    }

    pub fn sent(&self) -> Time {
        Time::ZERO + Duration::from_millis(self.sent_ms)
    }

    pub fn is_of(&self, server: ServerId) -> bool {
        self.server == server.0 as u32
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum FleetNews {
    Heartbeat(Box<Heartbeat>),
    /// All have come this far, by their own word. It has a bit for each stream in which the sender could not check that.
    BareHeartbeats(Box<Progress>, u16, Vec<BareHeartbeat>),
    /// The sender does not know this process, so whoever answers it should call for a full ask.
    Stranger(Alias),
    /// This word of a process ended its cache's hold on receipts.
    HoldEnded(ServerId, Nonce),
    /// Release 0.6.0 sends it, and it is ignored. See [`crate::Outbox::observers`].
    Observers(u32),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Heartbeats {
    /// How many servers the sender knows to be live and obeying purges.
    pub sound_servers: u32,
    /// Names the branches on which the servers' positions lie.
    pub branches: u32,
    pub news: Vec<FleetNews>,
}

impl Heartbeats {
    /// Each fits a datagram.
    pub fn pack(news: Vec<FleetNews>, sound_servers: u32, branches: u32) -> impl Iterator<Item = Self> {
        let runs = in_datagrams(news, &(sound_servers, branches)).into_iter().filter(|news| !news.is_empty());
        runs.map(move |news| Self { sound_servers, branches, news })
    }

    pub(super) fn fits(&self, intakes: usize) -> bool {
        self.news.iter().all(|news| match news {
            FleetNews::Heartbeat(it) => {
                it.progress.positions.len() == intakes && it.about.city.name.len() <= MAX_CITY_NAME_BYTES
            }
            FleetNews::BareHeartbeats(progress, ..) => progress.positions.len() == intakes,
            FleetNews::Stranger(_) | FleetNews::HoldEnded(..) | FleetNews::Observers(_) => true,
        })
    }
}
