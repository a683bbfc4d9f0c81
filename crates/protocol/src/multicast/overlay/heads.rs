//! Which edge heads each city, for those who join. Heads ask each intake now and then, so intakes know them all.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use larkspur_types::Time;

use crate::timing::{HEAD_KNOWN_FOR, PEER_STALE_AFTER};
use crate::wire::{CityId, Join, MAX_SITES, OverlayRole, Profile};

/// The last edge that was heard as each city's head, or told to be it, and until when that is believed.
#[derive(Default)]
pub(super) struct Heads(BTreeMap<CityId, (SocketAddr, Time)>);

impl Heads {
    /// Returns the edge that was known as head until now, if the sender has taken its place.
    pub fn hear(&mut self, now: Time, from: SocketAddr, profile: &Profile) -> Option<SocketAddr> {
        let known = self.of(now, profile.city);
        match profile.role {
            OverlayRole::Feeder { rank: Some(_), .. } => {
                self.note(now, profile.city, from, now + HEAD_KNOWN_FOR)
            }
            _ if known == Some(from) => drop(self.0.remove(&profile.city)),
            _ => return None,
        }
        known.filter(|&head| head != from)
    }

    /// The head that a joiner should follow, which is the joiner itself if its city has none.
    pub fn welcome(&mut self, now: Time, Join { city, dead_head }: Join, joiner: SocketAddr) -> SocketAddr {
        self.of(now, city).filter(|&head| Some(head) != dead_head).unwrap_or_else(|| {
            self.note(now, city, joiner, now + PEER_STALE_AFTER);
            joiner
        })
    }

    fn of(&self, now: Time, city: CityId) -> Option<SocketAddr> {
        self.0.get(&city).filter(|(_, until)| now < *until).map(|&(head, _)| head)
    }

    fn note(&mut self, now: Time, city: CityId, head: SocketAddr, until: Time) {
        if self.0.len() >= MAX_SITES {
            self.0.retain(|&other, (_, until)| now < *until && other != city);
        }
        if self.0.len() < MAX_SITES {
            self.0.insert(city, (head, until));
        }
    }
}
