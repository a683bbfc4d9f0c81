//! What an intake tells the others of the servers that ask it. It has checked their asks, so they need not.

use std::time::Duration;

use larkspur_base::{MAX_CITY_NAME_BYTES, NetworkId};
use larkspur_credentials::EdgeId;
use larkspur_types::Time;
use larkspur_types::position::Progress;
use serde::{Deserialize, Serialize};

use crate::exchange::Nonce;
use crate::lease::{About, LeaseAsk, in_datagrams};
use crate::short_lease::Alias;

/// One ask that said who its edge is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sighting {
    pub edge: EdgeId,
    pub nonce: Nonce,
    pub dated: Time,
    /// The network in which `progress` is counted.
    pub network: NetworkId,
    pub progress: Progress,
    pub about: About,
}

impl Sighting {
    pub fn of(ask: &LeaseAsk) -> Option<Self> {
        let about = About::clone(ask.about.as_ref()?);
        Some(Self {
            edge: ask.edge,
            nonce: ask.nonce,
            dated: ask.dated,
            network: ask.network,
            progress: ask.progress.clone(),
            about,
        })
    }
}

/// An ask that did not say who its edge is. It shows that the edge is still there, and lets an intake to which the
/// edge turns date its first grant.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Glimpse {
    pub alias: Alias,
    /// Half of the edge's ID. Someone with another edge's stolen key can choose an alias, but not this.
    #[serde(with = "postcard::fixint::le")]
    edge: u32,
    /// Rounded down.
    sent_ms: u64,
}

impl Glimpse {
    pub fn new(edge: EdgeId, nonce: Nonce) -> Self {
        Self {
            alias: Alias::of(nonce.incarnation),
            edge: edge.0 as u32,
            sent_ms: (nonce.sent - Time::ZERO).as_millis() as u64,
        }
    }

    pub fn sent(&self) -> Time {
        Time::ZERO + Duration::from_millis(self.sent_ms)
    }

    pub fn is_of(&self, edge: EdgeId) -> bool {
        self.edge == edge.0 as u32
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum FleetNews {
    Sighting(Box<Sighting>),
    /// All have come this far, by their own word. It has a bit for each stream in which the sender could not check that.
    Glimpses(Box<Progress>, u16, Vec<Glimpse>),
    /// The sender does not know this process, so whoever answers it should call for a full ask.
    Stranger(Alias),
    /// This word of a process ended its cache's hold on receipts.
    HoldEnded(EdgeId, Nonce),
    /// The sender knows of so many servers that observe, silent or not. It sends this only while there are any.
    Observers(u32),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Sightings {
    /// How many servers the sender knows to be live and obeying purges.
    pub sound_servers: u32,
    /// Names the branches on which the servers' positions lie.
    pub branches: u32,
    pub news: Vec<FleetNews>,
}

impl Sightings {
    /// Each fits a datagram.
    pub fn pack(news: Vec<FleetNews>, sound_servers: u32, branches: u32) -> impl Iterator<Item = Self> {
        let runs = in_datagrams(news, &(sound_servers, branches)).into_iter().filter(|news| !news.is_empty());
        runs.map(move |news| Self { sound_servers, branches, news })
    }

    pub(super) fn fits(&self, intakes: usize) -> bool {
        self.news.iter().all(|news| match news {
            FleetNews::Sighting(it) => {
                it.progress.positions.len() == intakes && it.about.city.name.len() <= MAX_CITY_NAME_BYTES
            }
            FleetNews::Glimpses(progress, ..) => progress.positions.len() == intakes,
            FleetNews::Stranger(_) | FleetNews::HoldEnded(..) | FleetNews::Observers(_) => true,
        })
    }
}
