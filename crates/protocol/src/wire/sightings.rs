//! What an intake tells the others of the servers that ask it. It has checked their asks, so they need not.

use larkspur_credentials::EdgeId;
use larkspur_types::Time;
use serde::{Deserialize, Serialize};

use super::exchange::Nonce;
use super::lease::{About, LeaseAsk, encoded_bytes, room_beside};
use crate::config::{City, MAX_CITY_NAME_BYTES};
use crate::network_id::NetworkId;
use crate::position::Progress;

/// One ask that said who its edge is.
#[derive(Clone, Debug)]
pub(crate) struct Sighting {
    pub edge: EdgeId,
    pub nonce: Nonce,
    pub dated: Time,
    /// The one that `progress` is counted in.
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

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Sightings {
    /// How many servers the sender knows to be live and obeying purges.
    pub sound_servers: u32,
    groups: Vec<Group>,
}

/// Servers that share a courier have mostly had the same grant, and so have proven the same frames.
#[derive(Debug, Serialize, Deserialize)]
struct Group {
    city: City,
    network: NetworkId,
    progress: Progress,
    servers: Vec<Server>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Server {
    edge: EdgeId,
    nonce: Nonce,
    dated: Time,
    /// Without its city.
    about: About,
}

impl Sightings {
    /// Each fits a datagram.
    pub fn pack(sightings: impl IntoIterator<Item = Sighting>, sound_servers: u32) -> Vec<Self> {
        let (mut messages, mut bytes) = (Vec::<Self>::new(), 0);
        for Sighting { edge, nonce, dated, network, progress, mut about } in sightings {
            let city = std::mem::take(&mut about.city);
            let server = Server { edge, nonce, dated, about };
            let group = Group { city, network, progress, servers: Vec::new() };
            if messages.is_empty() || bytes + encoded_bytes(&(&group, &server)) > room_beside(&()) {
                messages.push(Self { sound_servers, groups: Vec::new() });
                bytes = 0;
            }
            let groups = &mut messages.last_mut().expect("there is one by now").groups;
            let is_alike = |known: &Group| {
                (known.network, &known.progress) == (group.network, &group.progress)
                    && known.city == group.city
            };
            let index = groups.iter().position(is_alike).unwrap_or(groups.len());
            if index == groups.len() {
                bytes += encoded_bytes(&group);
                groups.push(group);
            }
            bytes += encoded_bytes(&server);
            groups[index].servers.push(server);
        }
        messages
    }

    pub fn unpack(self) -> impl Iterator<Item = Sighting> {
        self.groups.into_iter().flat_map(|Group { city, network, progress, servers }| {
            servers.into_iter().map(move |Server { edge, nonce, dated, about }| {
                let about = About { city: city.clone(), ..about };
                Sighting { edge, nonce, dated, network, progress: progress.clone(), about }
            })
        })
    }

    pub(super) fn fits(&self, intakes: usize) -> bool {
        let fits = |group: &Group| {
            group.progress.positions.len() == intakes && group.city.name.len() <= MAX_CITY_NAME_BYTES
        };
        self.groups.iter().all(fits)
    }
}
