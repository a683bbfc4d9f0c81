//! How a city is named on the wire, and what its head and its members say to each other.

use std::net::SocketAddr;

use arrayvec::ArrayVec;
use larkspur_base::City;
use larkspur_push::Spacing;
use larkspur_types::position::PerIntake;
use serde::{Deserialize, Serialize};

use crate::subscription::{WAYS, Way};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CityId(u32);

impl CityId {
    pub fn of(city: &City) -> Self {
        Self::named(&city.name)
    }

    pub fn named(name: &str) -> Self {
        Self(crc32fast::hash(name.as_bytes()))
    }

    /// A short form for routes, where a collision only costs a candidate.
    pub fn tag(self) -> [u8; 2] {
        (self.0 as u16).to_le_bytes()
    }
}

/// The feeders, and then those who take over if none of them is left.
pub const LINE: usize = 6;
pub const NEIGHBOURS: usize = 5;

/// A feeder or an intake at each of the nearest sites.
pub type NearestSites = ArrayVec<SocketAddr, NEIGHBOURS>;

/// What a server tells a head from which it wants a place.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MemberReport {
    #[serde(with = "postcard::fixint::le")]
    pub machine: u64,
    /// How long input has lately had to wait for it, on average. The greatest value asks to be spared all duties.
    pub lag_ms: u8,
    /// How long datagrams wait for it just now. The average takes seconds to show a new queue.
    pub queue_ms: u8,
    /// It is a feeder, and hears other cities.
    pub is_connected: bool,
    /// A parent that does not answer it.
    pub suspect: Option<SocketAddr>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Placement {
    View(Box<CityView>),
    /// The sender is not the head, but follows this one.
    Redirect(SocketAddr),
}

/// All that a member needs to know of its city.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CityView {
    pub term: u32,
    /// When to ask again, if that is later than usual.
    pub rest_ms: Option<u16>,
    /// One for each way. A feeder's are the feeders, itself among them.
    pub parents: ArrayVec<SocketAddr, WAYS>,
    /// The way that the member itself serves, if it has children.
    pub way: Way,
    /// What to ask of the parents, for each stream.
    pub spacings: PerIntake<Spacing>,
    /// Those who carry its asks for leases, in the order in which to try them.
    pub couriers: ArrayVec<SocketAddr, WAYS>,
    /// The order of succession, from the head on.
    pub line: ArrayVec<SocketAddr, LINE>,
    /// Whether the feeders share a machine, as they must if the city has only one.
    pub is_one_machine: bool,
    /// A member in another part of the tree. It is sent lone frames, and asked for what the parents do not bring.
    pub peer: SocketAddr,
    /// Where a new feeder starts to look for routes.
    pub neighbours: NearestSites,
    /// For a member whose parents are the feeders: the other city from which to pull each stream if both fall silent.
    pub stand_ins: PerIntake<Option<SocketAddr>>,
    /// The capacity of the city's link, if the head finds it so thin that the city is a stub.
    pub stub_link_bytes_per_s: Option<u32>,
}

impl CityView {
    pub(super) fn fits(&self, intakes: usize) -> bool {
        self.way.is_sound()
            && usize::from(self.way.of) == self.parents.len()
            && self.spacings.len() == intakes
    }

    pub fn feeders(&self) -> &[SocketAddr] {
        &self.line[..self.line.len().min(self.parents.len())]
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Join {
    pub city: CityId,
    /// A head that the joiner has given up on. Other cities take seconds longer to miss it.
    pub dead_head: Option<SocketAddr>,
}
